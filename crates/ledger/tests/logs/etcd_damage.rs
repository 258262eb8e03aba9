//! The log on etcd when the member that is asked first answers from a damaged database.

use std::sync::Arc;

use async_trait::async_trait;
use skyweave_ledger::etcd_protocol::{Answer, EtcdMember, Failure, Pair, Range, Transaction};
use skyweave_ledger::{EtcdLog, Log, Position, Stretch};

use crate::checkpoint_at;
use crate::etcd_members::{Etcd, access};

/// A real member whose answers are spoiled on their way out.
struct Damaged {
    member: Arc<dyn EtcdMember>,
    spoil: fn(&mut Answer),
}

impl Damaged {
    fn spoiled(&self, mut answer: Answer) -> Answer {
        (self.spoil)(&mut answer);
        answer
    }
}

#[async_trait]
impl EtcdMember for Damaged {
    fn name(&self) -> &str {
        self.member.name()
    }

    async fn transact(&self, transaction: &Transaction) -> Result<Answer, Failure> {
        Ok(self.spoiled(self.member.transact(transaction).await?))
    }

    async fn read(&self, ranges: &[Range]) -> Result<Answer, Failure> {
        Ok(self.spoiled(self.member.read(ranges).await?))
    }
}

async fn with_first_damaged(etcd: &Etcd, spoil: fn(&mut Answer)) -> EtcdLog {
    let mut members = access(&etcd.endpoints, "sky").members().await.unwrap();
    members[0] = Arc::new(Damaged { member: members[0].clone(), spoil });
    EtcdLog::over(members, "sky")
}

fn spoil_keys(answer: &mut Answer, named: &str, spoil: fn(&mut Pair)) {
    let pairs = answer.pages.iter_mut().flat_map(|page| &mut page.pairs);
    pairs.filter(|pair| pair.key.contains(named)).for_each(spoil);
}

fn flip_last_byte(pair: &mut Pair) {
    pair.value.last_mut().into_iter().for_each(|byte| *byte ^= 1);
}

#[tokio::test]
async fn a_follower_reads_the_true_log_whatever_one_member_says() {
    let etcd = Etcd::start(3).await;
    let sound = etcd.log().await;
    let checkpoint = checkpoint_at(sound.append("folded".into()).await.unwrap(), 9);
    sound.fold(checkpoint.clone()).await.unwrap();
    let mut entries = Vec::new();
    for entry in [vec![1], vec![2; 100_000], vec![3]] {
        entries.push((sound.append(entry.clone()).await.unwrap(), entry));
    }
    let (last, truth) = (entries[2].0, Stretch { checkpoint: Some(checkpoint), entries });

    let damages: [fn(&mut Answer); 7] = [
        |answer| spoil_keys(answer, "/entries/", |pair| pair.revision ^= 1 << 13),
        |answer| spoil_keys(answer, "/entries/", |pair| pair.revision ^= 1),
        |answer| spoil_keys(answer, "/entries/", flip_last_byte),
        |answer| spoil_keys(answer, "/chunks/", flip_last_byte),
        |answer| spoil_keys(answer, "/manifest", |pair| pair.value[1] ^= 16),
        |answer| spoil_keys(answer, "/head", |pair| pair.revision -= 1),
        |answer| spoil_keys(answer, "/head", |pair| pair.revision ^= 1 << 13),
    ];
    for (number, spoil) in damages.into_iter().enumerate() {
        let follower = async || with_first_damaged(&etcd, spoil).await;
        assert_eq!(follower().await.pin().await, Ok(last), "damage {number}");
        let read = follower().await.read(Position(0), last).await;
        assert!(read.as_ref() == Ok(&truth), "damage {number}");
    }
}

/// A member whose revisions have run ahead passes a transaction that the others refuse.
#[tokio::test]
async fn an_append_is_acknowledged_only_if_two_members_have_it_at_one_position() {
    let etcd = Etcd::start(3).await;
    let (sound, mut appended) = (etcd.log().await, Vec::new());
    let astray = Etcd::start(1).await;
    let mut members = access(&etcd.endpoints, "sky").members().await.unwrap();
    members[0] = access(&astray.endpoints, "sky").members().await.unwrap().remove(0);
    for entry in [vec![1], vec![2]] {
        let log = EtcdLog::over(members.clone(), "sky");
        appended.push((log.append(entry.clone()).await.unwrap(), entry));
    }
    let runs_ahead = with_first_damaged(&etcd, |answer| answer.revision += 16).await;
    appended.push((runs_ahead.append(vec![3]).await.unwrap(), vec![3]));
    let read = sound.read(Position(0), sound.pin().await.unwrap()).await;
    assert_eq!(read.unwrap().entries, appended);
}
