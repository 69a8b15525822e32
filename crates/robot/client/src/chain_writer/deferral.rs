//! Gives the chain the digests of deferred payloads, and the payload buffer their bytes.

use cbb_format::system::is_redactable_type;
use cbb_format::{ChainId, Entry, Payload, SequenceRange, SequenceSet, TimeInterval, Token};

use super::ChainWriter;
use crate::Event;

impl ChainWriter {
    /// Appends `entry`, the entry of `event`, to the chain and to the open payload segment. One of the two gets the
    /// payload, and the other gets the payload's digest.
    pub(super) fn append_with_deferral<'a>(&mut self, event: &Event<'a>, mut entry: Entry<'a>) -> Token {
        let (sequence, is_deferred) = (entry.header.sequence, self.payloads.is_deferred(event));
        if is_deferred {
            entry.header.flags.deferred = true;
            entry.payload = Payload::Salted { salt: self.salts.derive_deferred_salt(sequence), bytes: event.payload };
        }
        let redacted = Entry { payload: Payload::Redacted { digest: entry.payload.compute_digest(sequence) }, ..entry };
        let hash = redacted.compute_hash(&self.head.hash);
        let (chain_entry, copy) = match is_deferred {
            true => (redacted, entry),
            false if is_redactable_type(entry.event_type) => (entry, redacted),
            false => (entry, Entry { payload: entry.payload.conceal_seed(sequence), ..entry }),
        };
        if self.payloads.push_entry(self.head.chain, &copy, [self.head.hash, hash]) {
            self.payloads.close_segment(self.get_clock_offset());
        }
        self.push_entry(&chain_entry, hash);
        Token::new(self.head.chain, &entry.header, hash)
    }

    /// Pins every payload that is kept. It seals the chain, because a payload is stored only after its entry.
    pub(super) fn capture_all_payloads(&mut self) {
        self.close_segment();
        self.payloads.pin_all_segments(self.clock.get_monotonic_time());
    }

    /// Pins the payloads of `window` and of `ranges`, and returns the sequences among `ranges` whose payloads are pinned.
    pub fn capture_payloads(
        &mut self,
        window: TimeInterval,
        ranges: &[(ChainId, SequenceRange)],
    ) -> Vec<(ChainId, SequenceSet)> {
        self.payloads.add_window(window);
        self.update_payloads();
        self.payloads.pin_ranges(ranges)
    }

    /// Pins the payloads of the requested windows, once an anchor dates them, and discards the expired payloads.
    pub fn update_payloads(&mut self) {
        let now = self.clock.get_monotonic_time();
        if let Some(TimeInterval { earliest, latest }) = self.time_bounds.estimate_time(now) {
            let [earliest, latest] = [earliest, latest].map(|time| time.saturating_sub_unsigned(now));
            self.payloads.set_time_offset(TimeInterval { earliest, latest });
        }
        self.payloads.pin_windows(now);
        self.payloads.expire_segments(now);
    }
}
