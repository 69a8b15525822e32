//! Frames: two little-endian `u32` lengths, a postcard message and an attachment of raw bytes.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const HEADER_BYTES: usize = 8;
const MAX_SLICES_PER_WRITE: usize = 512;

fn create_invalid_data_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// One received frame.
#[derive(Debug)]
pub struct Frame {
    pub message: Bytes,
    pub attachment: Bytes,
}

impl Frame {
    /// Decodes the message.
    pub fn decode<T: DeserializeOwned>(&self) -> io::Result<T> {
        postcard::from_bytes(&self.message)
            .map_err(|error| create_invalid_data_error(format!("malformed frame: {error}")))
    }
}

/// Reads frames, each into an allocation of its exact size.
pub struct FrameReader<R> {
    input: R,
    max_frame_bytes: usize,
    header: [u8; HEADER_BYTES],
    header_length: usize,
    body: Vec<u8>,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    /// Creates a reader that refuses frames longer than `max_frame_bytes`.
    pub fn new(input: R, max_frame_bytes: usize) -> Self {
        Self { input, max_frame_bytes, header: [0; HEADER_BYTES], header_length: 0, body: Vec::new() }
    }

    /// Returns the length of the next frame without reading its body. Cancel safe.
    pub async fn peek_length(&mut self) -> io::Result<usize> {
        while self.header_length < HEADER_BYTES {
            match self.input.read(&mut self.header[self.header_length..]).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                count => self.header_length += count,
            }
        }
        let mut header = &self.header[..];
        let length = header.get_u32_le() as usize + header.get_u32_le() as usize;
        if length > self.max_frame_bytes {
            return Err(create_invalid_data_error(format!(
                "frame length is {length} bytes, above the limit of {}",
                self.max_frame_bytes
            )));
        }
        Ok(length)
    }

    /// Returns how much of the next frame's body has been read.
    pub fn get_received_length(&self) -> usize {
        self.body.len()
    }

    /// Returns the next frame, or `UnexpectedEof` at the end of the stream. Cancel safe.
    pub async fn read_frame(&mut self) -> io::Result<Frame> {
        let length = self.peek_length().await?;
        self.body.reserve_exact(length - self.body.len());
        while self.body.len() < length {
            let missing_count = length - self.body.len();
            if self.input.read_buf(&mut (&mut self.body).limit(missing_count)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        self.header_length = 0;
        let mut attachment = Bytes::from(std::mem::take(&mut self.body));
        let message = attachment.split_to((&self.header[..]).get_u32_le() as usize);
        Ok(Frame { message, attachment })
    }
}

/// Queues frames, and writes them together without copying their attachments.
pub struct FrameWriter<W> {
    output: W,
    queue: VecDeque<Bytes>,
    /// Headers and messages that follow everything in `queue`.
    tail: BytesMut,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    /// Creates a writer with an empty queue.
    pub fn new(output: W) -> Self {
        Self { output, queue: VecDeque::new(), tail: BytesMut::new() }
    }

    /// Queues a frame whose attachment is the concatenation of `attachment`.
    pub fn queue_frame(&mut self, message: &impl Serialize, attachment: impl IntoIterator<Item = Bytes>) {
        let parts = Vec::from_iter(attachment);
        let start = self.tail.len();
        self.tail.put_u32_le(0);
        self.tail.put_u32_le(parts.iter().map(Bytes::len).sum::<usize>() as u32);
        postcard::to_io(message, (&mut self.tail).writer()).expect("serialization to memory cannot fail");
        let message_length = (self.tail.len() - start - HEADER_BYTES) as u32;
        self.tail[start..][..4].copy_from_slice(&message_length.to_le_bytes());
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            self.enqueue_tail();
            self.queue.push_back(part);
        }
    }

    /// Returns the number of bytes that are not written yet.
    pub fn get_queued_length(&self) -> usize {
        self.queue.iter().map(Bytes::len).sum::<usize>() + self.tail.len()
    }

    fn enqueue_tail(&mut self) {
        if !self.tail.is_empty() {
            self.queue.push_back(self.tail.split().freeze());
        }
    }

    /// Writes all queued frames. Cancel safe: the next call continues where this one stopped.
    pub async fn flush(&mut self) -> io::Result<()> {
        // Frames without attachments need no allocation.
        if self.queue.is_empty() {
            self.output.write_all_buf(&mut self.tail).await?;
        }
        self.enqueue_tail();
        while !self.queue.is_empty() {
            let slices: Vec<_> = self.queue.iter().take(MAX_SLICES_PER_WRITE).map(|part| IoSlice::new(part)).collect();
            let mut written_count = self.output.write_vectored(&slices).await?;
            if written_count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            while let Some(part) = self.queue.pop_front_if(|part| part.len() <= written_count) {
                written_count -= part.len();
            }
            if let Some(part) = self.queue.front_mut() {
                part.advance(written_count);
            }
        }
        self.output.flush().await
    }
}
