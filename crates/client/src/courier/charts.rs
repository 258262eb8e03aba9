//! What a sender knows of a cluster, learnt in the background so that no visit waits for it.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use skyweave_cluster::Peers;
use skyweave_error::Result;
use skyweave_protocol::{Access, Chart, Connect, Patience, Peer, Service};
use skyweave_sky::Cell;

/// Gives a way to reach the nodes, with what a gateway has said of them.
pub type Reach = Arc<dyn Fn(&Access) -> Connect + Send + Sync>;

/// The chart of each catalog that visits have been sent to.
pub(super) struct Charts {
    reach: Reach,
    known: Mutex<HashMap<String, Known>>,
    nodes: Mutex<Option<(Access, Arc<Peers>)>>,
}

enum Known {
    /// It is being fetched, or the cluster gives none.
    Asked,
    Ready(Arc<Chart>, Arc<Peers>),
}

impl Charts {
    pub(super) fn new(reach: Reach) -> Arc<Self> {
        Arc::new(Self { reach, known: Mutex::default(), nodes: Mutex::default() })
    }

    /// The catalog's chart, if it is here and most nodes answer. If not, that is seen to meanwhile.
    pub(super) fn get(
        self: &Arc<Self>,
        catalog: &str,
        gateway: impl FnOnce() -> Arc<Peer<dyn Service>>,
    ) -> Option<(Arc<Chart>, Arc<Peers>)> {
        let mut known = self.known.lock();
        match known.get(catalog) {
            Some(Known::Ready(chart, nodes)) => {
                Some((chart.clone(), nodes.clone())).filter(|_| are_in_reach(chart, nodes))
            }
            Some(Known::Asked) => None,
            None => {
                known.insert(catalog.to_owned(), Known::Asked);
                let (charts, catalog, gateway) = (self.clone(), catalog.to_owned(), gateway());
                tokio::spawn(async move {
                    let chart = gateway.watch(gateway.far.clone().chart(catalog.clone())).await;
                    if async { charts.learn(&catalog, chart?).await }.await.is_err() {
                        charts.forget(&catalog);
                    }
                });
                None
            }
        }
    }

    /// Opens a link to each node, and only then lets visits use the chart.
    pub(super) async fn learn(&self, catalog: &str, chart: Option<Chart>) -> Result<()> {
        let Some(chart) = chart else { return Ok(()) };
        let nodes = self.nodes_with(&chart.access);
        let peers = chart.nodes.iter().map(|at| nodes.get(at)).collect::<Result<Vec<_>>>()?;
        join_all(peers.iter().map(|peer| peer.check(peer.far.warm()))).await;
        self.known.lock().insert(catalog.to_owned(), Known::Ready(Arc::new(chart), nodes));
        Ok(())
    }

    /// Refines `chart` to `cells`, here and for later visits.
    pub(super) fn refine(&self, catalog: &str, chart: &mut Arc<Chart>, cells: &[Cell]) {
        let refine = |chart: &mut Arc<Chart>| {
            cells.iter().for_each(|&cell| Arc::make_mut(chart).tiling.refine_to(cell));
        };
        refine(chart);
        if let Some(Known::Ready(kept, _)) = self.known.lock().get_mut(catalog) {
            refine(kept);
        }
    }

    pub(super) fn forget(&self, catalog: &str) {
        self.known.lock().remove(catalog);
    }

    /// All catalogs share the links.
    fn nodes_with(&self, access: &Access) -> Arc<Peers> {
        let mut nodes = self.nodes.lock();
        let kept = match nodes.take().filter(|(known, _)| known == access) {
            Some(kept) => kept,
            None => (access.clone(), Arc::new(Peers::new((self.reach)(access)))),
        };
        nodes.insert(kept).1.clone()
    }
}

/// A sender behind a firewall finds every node silent. It asks one again with each visit.
fn are_in_reach(chart: &Chart, nodes: &Peers) -> bool {
    let mut silent = nodes.suspects(Patience::LONG);
    if 2 * silent.len() <= chart.nodes.len() {
        return true;
    }
    silent.swap_remove(skyweave_store::fresh_id().as_u128() as usize % silent.len()).probe();
    false
}
