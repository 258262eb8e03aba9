//! Nodes and gateways that are short of memory.

use std::process::Command;
use std::time::Duration;

use skyweave_protocol::{Node, Priority, Service};
use skyweave_store::budget;
use tokio::time::sleep;

use crate::cut_links::{node_that_is_cut_off, work_on_anothers_rows};
use crate::site::Site;

/// A budget is the whole process's, so the test that calls this is run again in a process of its own.
fn alone(test: impl Future<Output = ()>) {
    const IS_ALONE: &str = "MISHAP_IS_ALONE";
    if std::env::var_os(IS_ALONE).is_some() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        return runtime.enable_all().start_paused(true).build().unwrap().block_on(test);
    }
    #[allow(clippy::disallowed_methods, reason = "a test program is in no wheel")]
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap()]).env(IS_ALONE, "yes");
    let said = String::from_utf8(again.output().unwrap().stdout).unwrap();
    assert!(said.contains("ok. 1 passed"), "{said}");
}

#[test]
fn a_node_fetches_nothing_for_a_query() {
    alone(async {
        let (work, (node, _)) = (work_on_anothers_rows().await, node_that_is_cut_off());
        budget::set(0);
        let refusal = node.answer(work).await.map(drop).unwrap_err();
        assert!(
            refusal.is_overload() && refusal.to_string().contains("another node's"),
            "{refusal}"
        );
    });
}

#[test]
fn a_node_copies_segments_out_only_for_visits() {
    alone(async {
        let site = Site::with_stars().await;
        let (node, state) = (&site.nodes[0], site.state().await);
        let wanted = (state.catalogs.segments().next().unwrap().1.id, Some(vec![0]));
        budget::set(0);
        assert!(node.read(wanted.clone()).await.is_ok());
        Priority::lower();
        assert!(node.read(wanted.clone()).await.is_err_and(|refusal| refusal.is_overload()));
        budget::set(budget::USUAL_BYTES);
        assert!(node.read(wanted).await.is_ok());
    });
}

/// Pieces can arrive at some gigabytes a second.
#[test]
fn a_gateway_whose_memory_is_tight_ends_queries_within_ten_milliseconds_of_a_shortage() {
    alone(async {
        let site = Site::with_stars().await;
        tokio::spawn(site.gateway().keep_within_budget());
        sleep(Duration::from_millis(1)).await;
        for offset_ms in (100..150).step_by(7) {
            budget::set(2 << 30);
            assert!(budget::is_tight() && !budget::is_short());
            let _unread = site.search("stars").await;
            sleep(Duration::from_millis(offset_ms)).await;
            assert_eq!(site.gateway().running(None).await.unwrap().len(), 1);
            budget::set(0);
            sleep(Duration::from_millis(11)).await;
            assert_eq!(site.gateway().running(None).await.unwrap().len(), 0, "{offset_ms}");
        }
    });
}
