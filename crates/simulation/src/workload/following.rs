//! Following a catalog for a while, in pages so small that there are many.

use skyweave_error::{Error, Result};
use skyweave_ledger::Version;
use skyweave_protocol::{Poll, Start};

use super::{Client, within};
use crate::checkers::following::Follower;
use crate::checkers::freshness::Outset;

impl Client {
    pub(crate) async fn follow(&self) {
        let (world, dice, catalog) = (&self.world, &self.world.dice, self.catalog());
        let known = world.history.lock().acknowledged;
        let since = Version(known.0.saturating_sub(dice.of_any_scale(1..32) - 1));
        let mut follower = Follower::new(&catalog, since);
        let most_events = dice.pick(&[1, 2, 5, Poll::MOST_EVENTS]);
        let mut poll = Poll { most_events, ..Poll::new(&catalog, Start::Since(since)) };
        let following = async {
            let mut outset = Outset::now(world);
            let mut page = self.session.ask(|of| of.far.clone().history(poll.clone())).await?;
            loop {
                follower.on_page(world, &page, outset);
                (poll.start, outset) = (Start::After(page.cursor), Outset::now(world));
                page = self.session.await_events(poll.clone(), None).await?;
            }
        };
        let ended: Result<()> = within(self.patience(), following).await;
        world.trace.note("followers", format_args!("{catalog} since {since}, {ended:?}"));
        if let Err(Error::NotFound(_)) = ended {
            follower.on_not_found(world);
        }
    }
}
