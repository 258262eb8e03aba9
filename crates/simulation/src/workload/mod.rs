//! What the clients do, through the production client's own retries and doubts.

mod changes;
mod following;
mod ingests;
mod queries;
mod revisions;
mod saves;
mod surveys;
mod withdrawals;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use skyweave_client::Session;
use skyweave_error::{Error, Result};
use skyweave_sky::Radius;
use tokio::time::timeout;

use crate::checkers::Promise;
use crate::cluster::Cluster;
use crate::history::{Keepsake, Parcel};
use crate::links;
use crate::setup::Host;
use crate::stars::Stars;
use crate::world::World;

/// The first is named more often than the others, and is never dropped.
const CATALOGS: [&str; 4] = ["night", "night", "stars", "scratch"];

pub(crate) struct Client {
    world: Arc<World>,
    host: Host,
    session: Session,
    stars: Arc<Stars>,
    /// What it has sent and is not sending now.
    sent: Mutex<Vec<Arc<Parcel>>>,
    /// The same, of what it has tried to save.
    saved: Mutex<Vec<Arc<Keepsake>>>,
}

impl Client {
    pub(crate) fn new(world: &Arc<World>, host: Host, stars: Arc<Stars>) -> Arc<Self> {
        let (world, session) = (world.clone(), links::to_gateways(world, host));
        Arc::new(Self {
            world,
            host,
            session,
            stars,
            sent: Mutex::default(),
            saved: Mutex::default(),
        })
    }

    /// Begins some call, and does not wait for it.
    pub(crate) fn act(self: &Arc<Self>, cluster: &mut Cluster) {
        self.begin(cluster, |client| async move {
            match client.world.dice.within(0..100) {
                0..29 => client.send_visit().await,
                29..35 => client.send_amid_changes().await,
                35..38 => client.send_and_drop().await,
                38..46 => client.send_again().await,
                46..49 => client.send_rival().await,
                49..53 => client.load_in_parts().await,
                53..82 => client.ask_anyhow(&client.any_query()).await,
                82..90 => drop(client.ask_health().await),
                90..97 => client.change_catalogs().await,
                _ => client.change_nodes().await,
            }
        });
    }

    /// The same, for what an astronomer does: SQL, saving, and cancelling.
    pub(crate) fn study(self: &Arc<Self>, cluster: &mut Cluster) {
        self.begin(cluster, |client| async move {
            match client.world.dice.within(0..100) {
                0..20 => client.ask_anyhow(&client.any_statement()).await,
                20..35 => client.save_anything().await,
                35..43 => client.save_rivals().await,
                43..61 => client.save_and_drop().await,
                61..67 => client.usurp().await,
                67..80 => client.save_again().await,
                80..93 => client.read_saved().await,
                _ => client.cancel_any().await,
            }
        });
    }

    /// The same, for what changes a catalog's columns or replaces its batches.
    pub(crate) fn revise(self: &Arc<Self>, cluster: &mut Cluster) {
        self.begin(cluster, |client| async move {
            if client.world.dice.one_in(2) {
                client.send_other_columns().await;
            } else {
                client.send_replacement().await;
            }
        });
    }

    /// The same, for many batches at once.
    pub(crate) fn burst(self: &Arc<Self>, cluster: &mut Cluster) {
        self.begin(cluster, |client| async move { client.send_burst().await });
    }

    pub(crate) fn begin<Call: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        cluster: &mut Cluster,
        call: impl FnOnce(Arc<Self>) -> Call,
    ) {
        let (world, call) = (self.world.clone(), std::panic::AssertUnwindSafe(call(self.clone())));
        cluster.spawn(self.host, async move {
            if call.catch_unwind().await.is_err() {
                world.trace.violate(Promise::Composure, "a client panicked");
            }
        });
    }

    /// Whether a call that it has begun has yet to end.
    pub(crate) fn is_busy(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1
    }

    fn catalog(&self) -> String {
        self.world.dice.pick(&CATALOGS).to_owned()
    }

    /// Mostly within the margin, and sometimes too wide for it.
    fn radius(&self) -> Radius {
        let margin_arcsec = self.world.setup.settings.tiling.margin.angle().arcsec();
        let margins = self.world.dice.pick(&[0.1, 0.3, 0.5, 0.7, 1.0, 1.2]);
        Radius::from_arcsec(margins * margin_arcsec).expect("a radius is positive")
    }

    fn patience(&self) -> Duration {
        Duration::from_millis(self.world.dice.pick(&[30, 2_000, 10_000, 30_000]))
    }
}

/// Gives a call up, as a blocking client does when its time is out.
async fn within<T>(patience: Duration, call: impl Future<Output = Result<T>>) -> Result<T> {
    let timed_out = |_| Err(Error::Unavailable("the call timed out".into()));
    timeout(patience, call).await.unwrap_or_else(timed_out)
}
