//! Partitions of one run. Each is a process that runs some of the robots. They advance in rounds:
//! each sends a message to partition 0, which computes a reply for each.

use std::io;
use std::str::FromStr;
use std::time::Duration;

use futures::future::try_join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufStream};

use cbb_platform::{BoxedStream, Clock, Network, SystemClock, TcpNetwork};

use crate::SimError;

/// Most partitions of one run.
pub const MAX_PARTITION_COUNT: usize = 1_000;
/// Time for all partitions to find each other.
const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
/// Time for a new connection to identify itself.
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const CLOCK_SAMPLE_COUNT: usize = 32;
/// Limit on the message that identifies a partition.
const MAX_HELLO_BYTES: u64 = 1 << 10;
/// Limit on later messages. The largest carry the truth of whole sites.
const MAX_MESSAGE_BYTES: u64 = 16 << 30;

/// One of `count` equal shares of a scenario's robots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition {
    /// From 0 to `count - 1`.
    pub index: usize,
    /// The number of partitions.
    pub count: usize,
}

impl Partition {
    /// All robots.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns whether item `index` of a list that is dealt out in turn belongs to this partition.
    pub fn owns(&self, index: usize) -> bool {
        index % self.count == self.index
    }
}

impl FromStr for Partition {
    type Err = String;

    /// Parses `I/N`. `N/N` is `0/N`, so that partitions may be numbered from 0 or from 1.
    fn from_str(text: &str) -> Result<Self, String> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| Some((index.parse::<usize>().ok()?, count.parse().ok()?)));
        match numbers {
            Some((index, count @ 1..=MAX_PARTITION_COUNT)) if index <= count => {
                Ok(Self { index: index % count, count })
            }
            _ => Err(format!("expected I/N with 0 <= I <= N and 1 <= N <= {MAX_PARTITION_COUNT}, found {text:?}")),
        }
    }
}

struct Connection {
    peer: String,
    stream: BufStream<BoxedStream>,
}

impl Connection {
    fn create_error(&self, cause: io::Error) -> SimError {
        SimError::Coordination { peer: self.peer.clone(), cause }
    }

    async fn send_message(&mut self, message: &impl Serialize) -> Result<(), SimError> {
        let result = async {
            let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
            self.stream.write_u64(bytes.len() as u64).await?;
            self.stream.write_all(&bytes).await?;
            self.stream.flush().await
        };
        result.await.map_err(|cause| self.create_error(cause))
    }

    async fn receive_message<T: DeserializeOwned>(&mut self, max_bytes: u64) -> Result<T, SimError> {
        let result = async {
            let length = self.stream.read_u64().await?;
            if length > max_bytes {
                return Err(io::Error::other(format!("a message has {length} bytes; the limit is {max_bytes}")));
            }
            let mut bytes = Vec::new();
            (&mut self.stream).take(length).read_to_end(&mut bytes).await?;
            postcard::from_bytes(&bytes).map_err(io::Error::other)
        };
        result.await.map_err(|cause| self.create_error(cause))
    }
}

enum Role {
    /// Holds the connections of partitions 1 and up, in order.
    Leader(Vec<Connection>),
    Member(Connection),
}

/// This process's connections to the other partitions of its run.
pub struct PartitionGroup(Role);

impl PartitionGroup {
    /// Returns the group of a process that coordinates with no other.
    pub fn alone() -> Self {
        Self(Role::Leader(Vec::new()))
    }

    /// Waits until all partitions have joined. Partition 0 listens at `address`. Partitions whose
    /// `fingerprint` of scenario, seed and scale differs from its own are refused.
    pub async fn join(partition: Partition, address: &str, fingerprint: [u8; 32]) -> Result<Self, SimError> {
        let role = async {
            match partition.index {
                0 => accept_members(partition.count, address, fingerprint).await.map(Role::Leader),
                _ => connect_to_leader(partition, address, fingerprint).await.map(Role::Member),
            }
        };
        let create_error = |_| SimError::Coordination {
            peer: address.to_owned(),
            cause: io::Error::other(format!("not all {} partitions joined within {JOIN_TIMEOUT:?}", partition.count)),
        };
        tokio::time::timeout(JOIN_TIMEOUT, role).await.map_err(create_error)?.map(Self)
    }

    /// Returns whether this process computes the replies.
    pub fn is_leader(&self) -> bool {
        matches!(self.0, Role::Leader(_))
    }

    /// Returns whether there is no other partition.
    pub fn is_alone(&self) -> bool {
        matches!(&self.0, Role::Leader(members) if members.is_empty())
    }

    /// Returns how far the leader's wall clock is ahead of this machine's, from the fastest of several round trips.
    pub async fn measure_clock_offset(&mut self) -> Result<i64, SimError> {
        let leader = match &mut self.0 {
            Role::Member(leader) => leader,
            Role::Leader(members) => return try_join_all(members.iter_mut().map(serve_clock)).await.map(|_| 0),
        };
        let mut best = (i64::MAX, 0);
        for _ in 0..CLOCK_SAMPLE_COUNT {
            let start_ns = SystemClock.get_wall_time();
            leader.send_message(&()).await?;
            let leader_time_ns: i64 = leader.receive_message(MAX_HELLO_BYTES).await?;
            let end_ns = SystemClock.get_wall_time();
            best = best.min(((end_ns - start_ns).abs(), leader_time_ns - start_ns.midpoint(end_ns)));
        }
        Ok(best.1)
    }

    /// Runs one round. On the leader, `compute_replies` maps all messages, in partition order, to
    /// one reply each.
    pub async fn exchange<Message, Reply>(
        &mut self,
        message: Message,
        compute_replies: impl AsyncFnOnce(Vec<Message>) -> Result<Vec<Reply>, SimError>,
    ) -> Result<Reply, SimError>
    where
        Message: Serialize + DeserializeOwned,
        Reply: Serialize + DeserializeOwned,
    {
        match &mut self.0 {
            Role::Member(leader) => {
                leader.send_message(&message).await?;
                leader.receive_message(MAX_MESSAGE_BYTES).await
            }
            Role::Leader(members) => {
                let mut messages =
                    try_join_all(members.iter_mut().map(|member| member.receive_message(MAX_MESSAGE_BYTES))).await?;
                messages.insert(0, message);
                let mut replies = compute_replies(messages).await?;
                for (member, reply) in members.iter_mut().zip(replies.drain(1..)) {
                    member.send_message(&reply).await?;
                }
                Ok(replies.remove(0))
            }
        }
    }

    /// Waits for all partitions, then returns the leader's result of `compute_value` to each.
    pub async fn agree<Value>(
        &mut self,
        compute_value: impl AsyncFnOnce() -> Result<Value, SimError>,
    ) -> Result<Value, SimError>
    where
        Value: Clone + Serialize + DeserializeOwned,
    {
        self.exchange((), async |messages: Vec<()>| Ok(vec![compute_value().await?; messages.len()])).await
    }
}

async fn serve_clock(member: &mut Connection) -> Result<(), SimError> {
    for _ in 0..CLOCK_SAMPLE_COUNT {
        member.receive_message::<()>(MAX_HELLO_BYTES).await?;
        member.send_message(&SystemClock.get_wall_time()).await?;
    }
    Ok(())
}

type Hello = (usize, usize, [u8; 32]);

async fn accept_members(count: usize, address: &str, fingerprint: [u8; 32]) -> Result<Vec<Connection>, SimError> {
    let create_error = |cause| SimError::Coordination { peer: address.to_owned(), cause };
    let mut listener = TcpNetwork.listen(address).await.map_err(create_error)?;
    let mut members = std::collections::BTreeMap::new();
    while members.len() + 1 < count {
        let (stream, peer) = listener.accept().await.map_err(create_error)?;
        let mut connection = Connection { peer, stream: BufStream::new(stream) };
        let hello = tokio::time::timeout(HELLO_TIMEOUT, connection.receive_message::<Hello>(MAX_HELLO_BYTES)).await;
        let Ok(Ok((index, member_count, member_fingerprint))) = hello else {
            continue;
        };
        let refusal = if member_count != count || member_fingerprint != fingerprint {
            Some("its scenario, seed, scale or partition count differs from that of partition 0".to_owned())
        } else {
            (!(1..count).contains(&index) || members.contains_key(&index))
                .then(|| format!("partition {index} has already joined"))
        };
        if connection.send_message(&refusal).await.is_ok() && refusal.is_none() {
            connection.peer = format!("partition {index} at {}", connection.peer);
            members.insert(index, connection);
        }
    }
    Ok(members.into_values().collect())
}

async fn connect_to_leader(partition: Partition, address: &str, fingerprint: [u8; 32]) -> Result<Connection, SimError> {
    let stream = loop {
        match TcpNetwork.connect(address).await {
            Ok(stream) => break stream,
            Err(_) => tokio::time::sleep(CONNECT_RETRY_INTERVAL).await,
        }
    };
    let mut leader = Connection { peer: format!("partition 0 at {address}"), stream: BufStream::new(stream) };
    leader.send_message(&(partition.index, partition.count, fingerprint)).await?;
    match leader.receive_message::<Option<String>>(MAX_HELLO_BYTES).await? {
        Some(refusal) => Err(leader.create_error(io::Error::other(format!("this partition was refused: {refusal}")))),
        None => Ok(leader),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_partitions_numbered_from_zero_or_one() {
        assert_eq!("3/1000".parse(), Ok(Partition { index: 3, count: 1_000 }));
        assert_eq!("2/2".parse(), Ok(Partition { index: 0, count: 2 }));
        for text in ["3/2", "0/0", "1/1001", "1", "-1/2"] {
            assert!(text.parse::<Partition>().is_err(), "text={text}");
        }
    }

    #[tokio::test]
    async fn leader_replies_to_each_partition_and_refuses_another_scenario() {
        let address = TcpNetwork.listen("127.0.0.1:0").await.unwrap().get_address().unwrap();
        let run_partition = async |index: usize, fingerprint| {
            let mut group = PartitionGroup::join(Partition { index, count: 3 }, &address, fingerprint).await?;
            group
                .exchange(index, async |indexes| Ok(indexes.iter().map(|index| index * 10 + indexes.len()).collect()))
                .await
        };
        let run_after_refusal = async {
            assert!(run_partition(2, [9; 32]).await.unwrap_err().to_string().contains("differs"));
            run_partition(2, [1; 32]).await
        };
        let replies =
            tokio::try_join!(run_partition(0, [1; 32]), run_partition(1, [1; 32]), run_after_refusal).unwrap();
        assert_eq!(replies, (3, 13, 23));
    }
}
