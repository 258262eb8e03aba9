//! Finding out whether every member of the ledger serves.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::Client;
use crate::protocol::{Ask, Link, Request, Status, Wanted};

const ROLL_CALL: Duration = Duration::from_secs(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

impl Client {
    /// The names of the members that it was given.
    pub fn members(&self) -> Vec<String> {
        self.reads.links().iter().map(|link| link.name().to_owned()).collect()
    }

    /// The names of the members that do not vote, cannot keep up with the log, or cannot be asked.
    pub async fn absent_members(&self) -> Vec<String> {
        let links = self.reads.links();
        let calls = links.iter().map(|link| timeout(ROLL_CALL, self.status_if_serving(&**link)));
        let answers = join_all(Vec::from_iter(calls)).await;
        let (mut absent, mut places, mut count) = (Vec::new(), BTreeSet::new(), 0);
        for (link, answer) in links.iter().zip(answers) {
            if let Ok(Some(Status { place, running: Some(running), .. })) = answer {
                places.insert(place);
                count = running.roster.voters.len();
            } else {
                absent.push(link.name().to_owned());
            }
        }
        let unlisted = absent.len() + places.len()..count;
        absent
            .extend(unlisted.map(|_| "a member that this gateway's --ledger does not list".into()));
        absent
    }

    /// The name of each member, and what it says of its build if it answers.
    pub async fn builds(&self) -> Vec<(String, Option<Vec<u8>>)> {
        let links = self.reads.links();
        let asks = links.iter().map(|link| async move {
            let answer = timeout(ROLL_CALL, link.call(&Request::status())).await.ok();
            (
                link.name().to_owned(),
                answer.and_then(|answer| Some(answer.ok()?.into_status()?.build)),
            )
        });
        join_all(Vec::from_iter(asks)).await
    }

    /// A member that is only between two leaders is asked again.
    async fn status_if_serving(&self, link: &dyn Link) -> Option<Status> {
        let read = Request(Ask::Read { seen: self.last_seen(), wanted: Wanted::Nothing });
        loop {
            let has_read = link.call(&read).await.is_ok();
            let status = link.call(&Request::status()).await.ok()?.into_status()?;
            if has_read && status.is_voting() {
                return Some(status);
            } else if status.running.is_none() || !status.disk.is_writable {
                return None;
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }
}
