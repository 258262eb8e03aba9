//! The first step at every port: deciding which connections may stay open.
//!
//! A connection is a **stranger** until it shows a certificate, a token or a pass. There is room for
//! only so many strangers. A newcomer is not turned away for that, or a few addresses could shut
//! everybody out. Instead, the address that has the most strangers loses its oldest one.
//!
//! A connection that has shown credentials is never closed to make room. Users share a fixed number
//! of those, and the cluster's own processes may have any number.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use skyweave_error::{Error, Result};
use skyweave_protocol::User;
use skyweave_protocol::stock::{Holding, Stock};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::yield_now;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// An honest connection is a stranger for a few round trips, so this is enough for all to come at once.
const MOST_STRANGERS: usize = 1024;

/// A process may have two ports, and needs files for its own work too.
const FILES_FOR_EACH_STRANGER: usize = 8;
const FILES_FOR_EACH_USERS_CONNECTION: usize = 4;

/// Accepting fails when files run out, and trying again at once would only spin.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);

/// A quiet peer is asked after this long whether it is still there.
const PROBE_AFTER: Duration = Duration::from_secs(20);

/// One that neither answers nor reads for this long is gone.
#[cfg(target_os = "linux")]
const DEAF_TIMEOUT: Duration = Duration::from_mins(10);

/// The connections of one port.
pub struct Gate {
    strangers: Mutex<Strangers>,
    users: Arc<Stock<User>>,
}

#[derive(Default)]
struct Strangers {
    arrivals: u64,
    /// Each address's connections, by their order of arrival, with the means to close them.
    staying: HashMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    /// How many are open, with those that have been told to close and have yet to do so.
    open: usize,
}

/// One connection's place at a [`Gate`], which is given up when the last copy is dropped.
#[derive(Clone)]
pub struct Place(Arc<Occupant>);

struct Occupant {
    gate: Arc<Gate>,
    address: IpAddr,
    arrival: u64,
    eviction: CancellationToken,
    standing: Mutex<Standing>,
}

enum Standing {
    Stranger,
    User { _share: Holding<User> },
    Member,
}

impl Gate {
    /// A gate whose users share `most_connections`, or fewer if the process may open few files.
    pub fn new(most_connections: usize) -> Arc<Self> {
        let users = most_connections.min(most_files() / FILES_FOR_EACH_USERS_CONNECTION);
        Arc::new(Self { strangers: Mutex::default(), users: Stock::new(users) })
    }

    /// The next connection. It must be served through [`Place::unless_evicted`].
    pub async fn accept(self: &Arc<Self>, listener: &TcpListener) -> (TcpStream, Place) {
        loop {
            // Those that were evicted get their chance to close.
            yield_now().await;
            let Ok((socket, peer)) = listener.accept().await else {
                sleep(PAUSE_AFTER_FAILURE).await;
                continue;
            };
            let room = MOST_STRANGERS.min(most_files() / FILES_FOR_EACH_STRANGER);
            if let Some(place) = tune(&socket).ok().and_then(|()| self.enter(peer.ip(), room)) {
                return (socket, place);
            }
        }
    }

    fn enter(self: &Arc<Self>, address: IpAddr, room: usize) -> Option<Place> {
        let (address, eviction) = (origin(address), CancellationToken::new());
        let mut strangers = self.strangers.lock();
        // Busy threads may be slow to close the evicted, whose files must not pile up meanwhile.
        if strangers.open >= 2 * room {
            return None;
        }
        strangers.arrivals += 1;
        strangers.open += 1;
        let arrival = strangers.arrivals;
        strangers.staying.entry(address).or_default().insert(arrival, eviction.clone());
        if strangers.staying.values().map(BTreeMap::len).sum::<usize>() > room {
            strangers.evict();
        }
        let (gate, standing) = (self.clone(), Mutex::new(Standing::Stranger));
        Some(Place(Arc::new(Occupant { gate, address, arrival, eviction, standing })))
    }
}

impl Strangers {
    fn evict(&mut self) {
        let oldest = self.staying.iter().filter_map(|(&address, connections)| {
            Some((connections.len(), Reverse(*connections.first_key_value()?.0), address))
        });
        if let Some((_, Reverse(arrival), address)) = oldest.max()
            && let Some(eviction) = self.remove(address, arrival)
        {
            eviction.cancel();
        }
    }

    fn remove(&mut self, address: IpAddr, arrival: u64) -> Option<CancellationToken> {
        let connections = self.staying.get_mut(&address)?;
        let eviction = connections.remove(&arrival);
        if connections.is_empty() {
            self.staying.remove(&address);
        }
        eviction
    }
}

impl Place {
    /// Does the connection's `work`, and drops it if the place is needed for another stranger.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.0.eviction.run_until_cancelled(work).await
    }

    /// Whether the connection has yet to show credentials.
    pub fn is_stranger(&self) -> bool {
        matches!(*self.0.standing.lock(), Standing::Stranger)
    }

    /// Notes that the connection has shown one of the cluster's own certificates.
    pub fn admit_member(&self) {
        self.0.change(&mut self.0.standing.lock(), Standing::Member);
    }

    /// Notes that it has shown the credentials of `user`, who is charged for it if it was a stranger.
    pub fn admit_user(&self, user: &User) -> Result<()> {
        let mut standing = self.0.standing.lock();
        if matches!(*standing, Standing::Stranger) {
            let mut share = self.0.gate.users.open(user.clone());
            if !share.try_take(1) {
                return Err(Error::overloaded(
                    "you have your whole share of the server's connections; close some of them",
                ));
            }
            self.0.change(&mut standing, Standing::User { _share: share });
        }
        Ok(())
    }
}

impl Occupant {
    fn change(&self, standing: &mut Standing, new: Standing) {
        if matches!(std::mem::replace(standing, new), Standing::Stranger) {
            self.leave_the_strangers();
        }
    }

    fn leave_the_strangers(&self) {
        let mut strangers = self.gate.strangers.lock();
        strangers.open -= 1;
        strangers.remove(self.address, self.arrival);
    }
}

impl Drop for Occupant {
    fn drop(&mut self) {
        if matches!(self.standing.get_mut(), Standing::Stranger) {
            self.leave_the_strangers();
        }
    }
}

/// With IPv6 one machine has a whole network of addresses, so those count as one.
fn origin(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        other => other,
    }
}

fn most_files() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.and_then(|files| files.try_into().ok()).unwrap_or(usize::MAX)
}

/// Has a connection send at once, and end if its peer has vanished.
pub fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_user_timeout(Some(DEAF_TIMEOUT))?;
    SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: usize = 8;

    fn enter(gate: &Arc<Gate>, address: &str) -> Place {
        gate.enter(address.parse().unwrap(), ROOM).unwrap()
    }

    fn is_evicted(place: &Place) -> bool {
        place.0.eviction.is_cancelled()
    }

    #[test]
    fn the_address_with_the_most_strangers_loses_its_oldest() {
        let gate = Gate::new(16);
        let (lone, mut crowd) = (enter(&gate, "192.0.2.1"), Vec::new());
        for number in 0..100 {
            crowd.push(enter(&gate, &format!("2001:db8::{number}")));
            assert!(!crowd[1..].iter().any(is_evicted));
            crowd.retain(|place| !is_evicted(place));
        }
        assert_eq!((is_evicted(&lone), crowd.len()), (false, ROOM - 1));
    }

    #[test]
    fn a_whole_cluster_and_its_users_may_call_from_one_address() {
        let gate = Gate::new(64);
        let next = || enter(&gate, "127.0.0.1");
        let members = Vec::from_iter((0..420 * 3).map(|_| next()).inspect(Place::admit_member));
        let of = |user: &str| Some(next()).filter(|place| place.admit_user(&user.into()).is_ok());
        let greedy = Vec::from_iter((0..100).map_while(|_| of("ada")));
        let modest = Vec::from_iter((0..30).map_while(|user| of(&user.to_string())));
        assert_eq!((greedy.len(), modest.len()), (32, 30));
        let _strangers = [(); 2 * ROOM].map(|()| next());
        assert!(![members, greedy, modest].concat().iter().any(is_evicted));
    }

    #[test]
    fn newcomers_wait_for_the_evicted_to_close() {
        let gate = Gate::new(16);
        let slow = [(); 2 * ROOM].map(|()| enter(&gate, "192.0.2.1"));
        assert!(gate.enter([192, 0, 2, 2].into(), ROOM).is_none());
        drop(slow);
        assert!(gate.enter([192, 0, 2, 2].into(), ROOM).is_some());
    }
}
