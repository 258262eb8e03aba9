//! What a sender knows of a cluster: how each catalog is cut, and how to reach the nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use skyweave_error::Result;
use skyweave_protocol::{Access, Chart, Connect, Peer, Service};
use skyweave_runtime::Peers;
use skyweave_sky::Cell;
use tokio::time::{Instant, timeout};

/// A sender that cannot reach the nodes asks for a chart no more often than this.
const NEW_FOR: Duration = Duration::from_secs(2);

/// Gives a way to reach the nodes, with what a gateway has said of them.
pub type Reach = Arc<dyn Fn(&Access) -> Connect + Send + Sync>;

/// A catalog's chart, and the links to the nodes that it names.
pub(super) type Known = (Arc<Chart>, Arc<Peers>);

/// The chart of each catalog that visits have been sent to.
pub(super) struct Charts {
    reach: Reach,
    known: Mutex<HashMap<String, (Known, Instant)>>,
    nodes: Mutex<Option<(Access, Arc<Peers>)>>,
    links: Mutex<Links>,
    /// Held while the links are being opened in the background.
    opening: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Links {
    #[default]
    Closed,
    /// They stay so if the cluster takes no visits directly.
    Opening,
    Open,
}

impl Charts {
    pub(super) fn new(reach: Reach) -> Arc<Self> {
        let (known, nodes, links, opening) = Default::default();
        Arc::new(Self { reach, known, nodes, links, opening })
    }

    /// Whether the links to the nodes are open, or come to be within `patience`. They are opened in
    /// the background, which can take longer than relaying a small visit does.
    pub(super) async fn has_links(
        self: &Arc<Self>,
        catalog: &str,
        gateway: impl FnOnce() -> Arc<Peer<dyn Service>>,
        patience: Option<Duration>,
    ) -> bool {
        self.begin_to_open_links(catalog, gateway);
        if let Some(patience) = patience {
            drop(timeout(patience, self.opening.lock()).await);
        }
        *self.links.lock() == Links::Open
    }

    fn begin_to_open_links(
        self: &Arc<Self>,
        catalog: &str,
        gateway: impl FnOnce() -> Arc<Peer<dyn Service>>,
    ) {
        let mut links = self.links.lock();
        if *links == Links::Closed {
            *links = Links::Opening;
            let (charts, catalog, gateway) = (self.clone(), catalog.to_owned(), gateway());
            let opening = self.opening.clone().try_lock_owned();
            tokio::spawn(async move {
                let _opening = opening;
                let chart = gateway.watch(gateway.far.clone().chart(catalog.clone())).await;
                if async { charts.open_links(&catalog, chart?).await }.await.is_err() {
                    *charts.links.lock() = Links::Closed;
                }
            });
        }
    }

    /// Keeps `chart`, and opens links to its nodes. If they are too many, the rest wait until they are needed.
    pub(super) async fn open_links(&self, catalog: &str, chart: Option<Chart>) -> Result<()> {
        let Some(chart) = chart else { return Ok(()) };
        let (chart, nodes) = self.keep(catalog, chart);
        let first = chart.nodes.iter().take(nodes.room_among(chart.nodes.len()));
        let peers = first.map(|at| nodes.get(at)).collect::<Result<Vec<_>>>()?;
        join_all(peers.iter().map(|peer| peer.check(peer.far.warm()))).await;
        *self.links.lock() = Links::Open;
        Ok(())
    }

    pub(super) fn get(&self, catalog: &str) -> Option<Known> {
        self.known.lock().get(catalog).map(|(known, _)| known.clone())
    }

    pub(super) fn keep(&self, catalog: &str, chart: Chart) -> Known {
        let nodes = self.nodes_with(&chart.access);
        let known = (Arc::new(chart), nodes);
        self.known.lock().insert(catalog.to_owned(), (known.clone(), Instant::now()));
        known
    }

    /// Refines `chart` to `cells`, here and for later visits.
    pub(super) fn refine(&self, catalog: &str, chart: &mut Arc<Chart>, cells: &[Cell]) {
        let refine = |chart: &mut Arc<Chart>| {
            cells.iter().for_each(|&cell| Arc::make_mut(chart).tiling.refine_to(cell));
        };
        refine(chart);
        if let Some(((kept, _), _)) = self.known.lock().get_mut(catalog) {
            refine(kept);
        }
    }

    pub(super) fn forget(&self, catalog: &str) {
        self.known.lock().remove(catalog);
    }

    /// For a visit that had to be relayed. The chart's pass may be of secrets that have been replaced.
    pub(super) fn forget_unless_new(&self, catalog: &str) {
        self.known.lock().retain(|name, (_, since)| name != catalog || since.elapsed() < NEW_FOR);
    }

    /// All catalogs share the links.
    fn nodes_with(&self, access: &Access) -> Arc<Peers> {
        let mut nodes = self.nodes.lock();
        let kept = match nodes.take().filter(|(known, _)| known == access) {
            Some(kept) => kept,
            None => (
                access.clone(),
                Arc::new(Peers::at_most(most_linked_nodes(), (self.reach)(access))),
            ),
        };
        nodes.insert(kept).1.clone()
    }
}

/// A link is two sockets, and the program that sends needs most of its files for itself.
fn most_linked_nodes() -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    usize::try_from(files / 4 / 2).unwrap_or(usize::MAX).max(1)
}

/// A sender behind a firewall finds every node silent. It asks one again with each visit.
pub(super) fn are_in_reach(chart: &Chart, nodes: &Peers) -> bool {
    let mut silent = nodes.out_of_reach();
    if 2 * silent.len() <= nodes.room_among(chart.nodes.len()) {
        return true;
    }
    silent.swap_remove(skyweave_store::fresh_id().as_u128() as usize % silent.len()).probe();
    false
}
