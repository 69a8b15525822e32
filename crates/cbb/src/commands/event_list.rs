//! Reads the document of an explanation or a search one event at a time, so that no two payloads are in memory.

use std::sync::Arc;

use anyhow::Context as _;
use bytes::Bytes;
use cbb_api::{ApiError, Client, ErrorBody, Request};
use cbb_evidence::Answer;
use cbb_platform::Platform;
use cbb_query::EventList;
use cbb_warning::Warning;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::query::table::{EventTable, Rows};
use crate::destination::Destination;

/// The line that closes the list of events and the document.
const LAST_LINE: &[u8] = b"]}\n";

/// A line that can precede the document.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum StatusLine {
    Progress(u64),
    Error(ErrorBody),
}

/// The document's first line, which has every field and opens the list of events.
pub struct Header(Vec<u8>);

impl Header {
    /// Parses the document as if it had no events.
    pub fn parse_fields<T: DeserializeOwned>(&self) -> serde_json::Result<T> {
        serde_json::from_slice(&[&self.0, LAST_LINE].concat())
    }

    /// Returns the document's warnings.
    pub fn get_warnings(&self) -> serde_json::Result<Vec<Warning>> {
        #[derive(Deserialize)]
        struct Fields {
            #[serde(default = "cbb_warning::create_unavailable_list")]
            warnings: Vec<Warning>,
        }
        self.parse_fields().map(|Fields { warnings }| warnings)
    }

    /// Returns the IANA time zone in which to show the events.
    pub fn get_time_zone(&self) -> serde_json::Result<String> {
        serde_json::from_value(self.parse_fields::<serde_json::Value>()?["time_zone"].take())
    }
}

/// A document from a cluster or from a bundle.
pub struct EventListReader {
    chunks: BoxStream<'static, anyhow::Result<Bytes>>,
    /// What has been received and not read.
    pending: Bytes,
}

impl EventListReader {
    /// Sends `request` to the cluster.
    pub async fn fetch(client: &Client, request: &Request) -> anyhow::Result<Self> {
        let response = client.send_request(request).await?;
        let chunks = stream::try_unfold(response, |mut response| async move {
            Ok(response.read_chunk().await?.map(|chunk| (chunk, response)))
        });
        Ok(Self { chunks: chunks.boxed(), pending: Bytes::new() })
    }

    /// Encodes `list` exactly as a node does.
    pub fn from_answer(answer: Answer, list: EventList) -> Self {
        let chunks = cbb_query::encode_event_list(Platform::system(), Arc::new(Box::new(answer)), list);
        Self { chunks: chunks.err_into().boxed(), pending: Bytes::new() }
    }

    async fn read_line(&mut self) -> anyhow::Result<Vec<u8>> {
        let mut line = Vec::new();
        loop {
            if let Some(index) = memchr::memchr(b'\n', &self.pending) {
                line.extend_from_slice(&self.pending.split_to(index + 1));
                return Ok(line);
            }
            line.extend_from_slice(&self.pending);
            self.pending = self.chunks.try_next().await?.context("the response ended before its last line")?;
        }
    }

    /// Reads up to the first event, and calls `show_progress` with each percentage before it.
    pub async fn read_header(&mut self, show_progress: impl Fn(u64)) -> anyhow::Result<Header> {
        loop {
            let line = self.read_line().await?;
            match serde_json::from_slice(&line) {
                Ok(StatusLine::Progress(percent)) => show_progress(percent),
                Ok(StatusLine::Error(body)) => return Err(ApiError::Refused(body).into()),
                Err(_) => return Ok(Header(line)),
            }
        }
    }

    /// Returns the row of each event. The first events start their notes with `notes`.
    pub async fn read_rows(mut self, table: &EventTable, notes: &[String]) -> anyhow::Result<Rows> {
        let mut rows = Rows::default();
        loop {
            let line = self.read_line().await?;
            if line == LAST_LINE {
                return Ok(rows);
            }
            let note = notes.get(rows.get_count()).map(String::as_str);
            table.add_json_rows(line.strip_suffix(b",\n").unwrap_or(&line), note, &mut rows)?;
        }
    }

    /// Writes the whole document to `destination`.
    pub async fn copy_json(mut self, header: &Header, destination: &mut Destination) -> anyhow::Result<()> {
        destination.write_bytes(&header.0)?;
        destination.write_bytes(&self.pending)?;
        while let Some(chunk) = self.chunks.try_next().await? {
            destination.write_bytes(&chunk)?;
        }
        Ok(())
    }
}
