//! Asks questions with the production client, and checks their answers.

use std::sync::Arc;

use bytes::Bytes;
use cbb_api::access::CALLER_PATH;
use cbb_api::query::{EXPORT_PATH, QUERY_PATH, QueryFormat, QueryRequest};
use cbb_api::{ApiError, Client, ClientConfig, ErrorCode, Request, Secret};
use cbb_evidence::{DecodeOptions, Reason, Serial, TrustRoot, VerifyError, verify_bundle};
use cbb_platform::{Clock, Network, TokioClock};
use cbb_retrieval::QueryReply;
use parking_lot::Mutex;

use crate::administration::AnsweredRequest;
use crate::checks::AnswerCheck;
use crate::cluster::format_node_name;
use crate::http::create_client;
use crate::listing::{Listing, ReadError};
use crate::question::{Question, Route};
use crate::truth::{SharedTruth, Truth, format_robot_name};

/// A defect of the read path, which a test injects into the answers.
#[derive(Clone, Copy, Debug)]
pub enum Defect {
    /// Breaks P3.
    SwappedEvents,
    /// Breaks P1.
    MissingEvent,
    /// Breaks P4: each missing span is empty.
    ShortSpans,
    /// Breaks P4: every covered robot is called elsewhere.
    FalseElsewhere,
    /// Breaks P6.
    DamagedBundle,
    /// Breaks P6: the verifier does not see a change.
    UncheckedChange,
    /// Each search has half of its matches.
    ShortSearch,
    /// Each count is zero.
    ZeroCount,
    /// The audit log lacks the exports.
    MissingAuditEntries,
    /// No hold is listed.
    MissingHolds,
    /// No gap is listed.
    MissingGaps,
    /// A gap is listed without a cause.
    FalseGap,
    /// No abandoned disk is imported.
    SkippedImports,
    /// After a disaster, every answer has a confirmed registry and no missing span.
    HiddenLoss,
    /// No event is marked `after_revocation`.
    UnmarkedEvents,
    /// Every node accepts revoked tokens.
    AcceptedTokens,
    /// A payload that was expired in one answer is in the next.
    RevivedPayloads,
    /// Held events lack their payloads.
    IgnoredHolds,
    /// No node reaches the witness.
    MissingCosignatures,
}

impl Defect {
    /// Changes `listing` if the defect is one that depends on what has happened in the run.
    fn apply_with_truth(self, listing: &mut Listing, truth: &Truth) {
        if matches!(self, Self::HiddenLoss) && !truth.administration.disasters.is_empty() {
            listing.summary.registry_confirmed = true;
            listing.summary.incomplete.clear();
        }
        for event in &mut listing.events {
            let index = truth.indexes[&event.hash];
            match self {
                Self::UnmarkedEvents => event.is_after_revocation = false,
                Self::RevivedPayloads if truth.administration.expired_events.contains_key(&index) => {
                    event.payload = Some(truth.events[index].payload.clone());
                }
                Self::IgnoredHolds if truth.is_held(&truth.events[index]) => event.payload = None,
                _ => {}
            }
        }
    }
}

#[derive(Debug)]
struct InvalidBundle(VerifyError);

impl std::fmt::Display for InvalidBundle {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "P6: the bundle does not verify: {}", self.0)
    }
}

impl std::error::Error for InvalidBundle {}

/// Returns whether `error` is that of a fork of which the log has one branch, and only an abandoned disk can prove it.
/// Without that branch, no verifier can tell the fork from a rewritten history: the limit "stranded branch".
fn is_stranded_fork(error: &ReadError, truth: &Truth, asked_at: i64) -> bool {
    let Some(InvalidBundle(VerifyError::LogMismatch(cause))) = error.downcast_ref() else { return false };
    truth.administration.iter_open_disasters(asked_at).next().is_some()
        && truth.restored_robots.iter().any(|robot| cause.contains(&format_robot_name(*robot)))
}

pub enum Reply {
    Bundle(Bytes),
    JsonLines(Bytes),
    Evaluated(Box<cbb_evidence::Answer>),
}

#[derive(Clone)]
pub struct Investigator {
    pub client: Client,
    /// The addresses and the sockets of `client`, for requests with another token.
    pub client_config: ClientConfig,
    pub network: Arc<dyn Network>,
    /// A restore replaces it.
    pub trust_root: Arc<Mutex<TrustRoot>>,
    pub truth: SharedTruth,
    pub true_clock: TokioClock,
    pub robot_count: usize,
    pub defect: Option<Defect>,
}

impl Investigator {
    /// Asks `question`, and notes an answered one for the check of the audit log.
    pub async fn fetch_reply(&self, question: &Question) -> Result<Reply, ApiError> {
        let (asked_at, selection) = (self.true_clock.get_wall_time(), &question.request.selection);
        let reply = self.send_question(question).await?;
        let is_single_node = matches!(question.route, Route::ExportFromNode | Route::QueryFromNode);
        self.truth.lock().administration.answered_requests.push(AnsweredRequest {
            action: if matches!(reply, Reply::Bundle(_)) { "export" } else { "query" },
            markers: vec![selection.from.clone(), selection.to.clone()],
            node: is_single_node.then(|| format_node_name(question.nonce % self.client.endpoint_count())),
            period: asked_at..=self.true_clock.get_wall_time(),
        });
        Ok(reply)
    }

    async fn send_question(&self, question: &Question) -> Result<Reply, ApiError> {
        let (client, request) = (&self.client.with_preferred_endpoint(question.nonce), &question.request);
        let (selection, format) = (request.selection.clone(), QueryFormat::Jsonl);
        Ok(match question.route {
            Route::ExportInParts => Reply::Bundle(cbb_retrieval::fetch_bundle(client, request).await?),
            Route::QueryInParts => match cbb_retrieval::start_query(client, selection, format).await? {
                QueryReply::Evaluated(answer) => Reply::Evaluated(answer),
                QueryReply::Rendered(mut response) => Reply::JsonLines(response.read_to_end().await?),
            },
            // Without failover, the answers of a stale or isolated node are checked too.
            Route::ExportFromNode => {
                let client = client.with_single_endpoint(question.nonce);
                Reply::Bundle(client.fetch_bytes(&Request::post(EXPORT_PATH, request)).await?)
            }
            Route::QueryFromNode => {
                let request = Request::post(QUERY_PATH, &QueryRequest::new(selection, format));
                Reply::JsonLines(client.with_single_endpoint(question.nonce).fetch_bytes(&request).await?)
            }
        })
    }

    /// Returns whether the node with the index `node` answers a request with `token`.
    pub fn is_token_accepted(&self, token: &Secret, node: usize) -> impl Future<Output = bool> + use<> {
        let config = ClientConfig { token: Some(token.clone()), ..self.client_config.clone() };
        let client = create_client(&config, self.network.clone()).with_single_endpoint(node);
        let has_defect = matches!(self.defect, Some(Defect::AcceptedTokens));
        async move { client.fetch_bytes(&Request::get(CALLER_PATH)).await.is_ok() || has_defect }
    }

    /// P6: `bundle` verifies, and does not once the byte at `nonce` has changed or the file ends there.
    fn read_bundle(&self, mut bundle: Vec<u8>, nonce: usize) -> Result<Listing, ReadError> {
        let options = DecodeOptions { keep_payloads: true, verify_seals: true };
        let mut trust_root = self.trust_root.lock().clone();
        let verify_with =
            |bytes: &[u8], root: &TrustRoot| verify_bundle(Bytes::copy_from_slice(bytes), root, options, &Serial);
        let (offset, mask) = (nonce % bundle.len(), 1 << (nonce % 7));
        if matches!(self.defect, Some(Defect::DamagedBundle)) {
            bundle[offset] ^= mask;
        }
        let (mut result, mut witness_error) = (verify_with(&bundle, &trust_root), None);
        // Faults can keep the latest data from the witness for a while.
        if let Err(error @ (VerifyError::Unwitnessed { .. } | VerifyError::NotFirst { .. })) = &result {
            witness_error = Some(error.to_string());
            (trust_root.log.witnesses, trust_root.log.witness_threshold) = Default::default();
            result = verify_with(&bundle, &trust_root);
        }
        let verified = result.map_err(InvalidBundle)?;
        let verify = |bytes: &[u8]| verify_with(bytes, &trust_root);
        if !matches!(self.defect, Some(Defect::UncheckedChange)) {
            bundle[offset] ^= mask;
        }
        if verify(&bundle).is_ok() || verify(&bundle[..offset]).is_ok() {
            return Err(format!("P6: the bundle verifies with a change at offset={offset}").into());
        }
        Ok(Listing { witness_error, ..Listing::from_answer(&verified.answer)? })
    }

    pub fn read_reply(&self, reply: Reply, nonce: usize) -> Result<Listing, ReadError> {
        let mut listing = match reply {
            Reply::Bundle(bundle) => self.read_bundle(bundle.into(), nonce),
            Reply::JsonLines(body) => Listing::from_json_lines(&body),
            Reply::Evaluated(answer) => Listing::from_answer(&answer),
        }?;
        listing.summary.merge_namesakes();
        let (Listing { summary, events, .. }, middle) = (&mut listing, nonce / 2);
        match self.defect {
            Some(Defect::SwappedEvents) if events.len() > 1 => {
                let index = middle % (events.len() - 1);
                events.swap(index, index + 1);
            }
            Some(Defect::MissingEvent) if !events.is_empty() => drop(events.remove(middle % events.len())),
            Some(Defect::ShortSpans) => summary.incomplete.iter_mut().for_each(|span| span.to = span.from),
            Some(Defect::FalseElsewhere) => summary.elsewhere.clone_from(&summary.covered),
            _ => {}
        }
        Ok(listing)
    }

    /// Records any violation in the answer to `question`. Fails if there is no answer, or if it lacks what can still arrive.
    pub async fn check_answer(self, question: Question) -> Result<(), String> {
        let asked_at = self.true_clock.get_wall_time();
        let reply = self.fetch_reply(&question).await;
        let (mut truth, answered_at) = (self.truth.lock(), self.true_clock.get_wall_time());
        truth.trace.update(&answered_at.to_le_bytes());
        let listing = match reply {
            Ok(reply) => {
                if let Reply::Bundle(bytes) | Reply::JsonLines(bytes) = &reply {
                    truth.trace.update(bytes);
                }
                truth.count(if matches!(reply, Reply::Bundle(_)) { "bundles" } else { "query results" }, 1);
                match self.read_reply(reply, question.nonce) {
                    Err(error) if is_stranded_fork(&error, &truth, asked_at) => {
                        truth.count("bundles with a stranded fork", 1);
                        return Err(error.to_string());
                    }
                    result => result.map_err(|error| error.to_string()),
                }
            }
            Err(error) if is_caused_by_faults(&error) => {
                tracing::info!(%error, asked_at, "no answer");
                truth.count("failed questions", 1);
                return Err(error.to_string());
            }
            Err(error) => Err(format!("unexpected error: {error}")),
        };
        let result = listing.and_then(|mut listing| {
            self.defect.inspect(|defect| defect.apply_with_truth(&mut listing, &truth));
            truth.count("events checked", listing.events.len());
            truth.count("answers of over 20,000 events", usize::from(listing.events.len() > 20_000));
            truth.count("elsewhere verdicts", listing.summary.elsewhere.len());
            truth.count(
                "fork spans",
                listing.summary.incomplete.iter().filter(|span| span.reason == Reason::Fork).count(),
            );
            let check = AnswerCheck {
                truth: &truth,
                question: &question,
                listing: &listing,
                asked_at,
                robot_count: self.robot_count,
            };
            let result = check.find_violation().map(|()| check.check_finality());
            let deferral_time = if listing.summary.has_unreadable_payloads { i64::MIN } else { asked_at };
            if listing.summary.registry_confirmed && question.request.redacted_robots.is_empty() {
                for event in listing.events.iter().filter(|event| event.payload.is_none()) {
                    let Some(&index) = truth.indexes.get(&event.hash) else { continue };
                    if !truth.can_lack_deferred_payload(index, deferral_time) {
                        truth.administration.expired_events.entry(index).or_insert(answered_at);
                    }
                }
            }
            result
        });
        result.unwrap_or_else(|violation| {
            let violation = format!("{violation}; asked at {asked_at}, answered at {answered_at}: {question:?}");
            tracing::error!(violation);
            truth.violations.insert(violation);
            Ok(())
        })
    }
}

/// Returns whether a correct cluster can fail a valid question with `error`.
pub fn is_caused_by_faults(error: &ApiError) -> bool {
    matches!(error, ApiError::Unreachable { .. } | ApiError::Interrupted { .. })
        || matches!(error.get_code(), Some(ErrorCode::Unavailable))
}
