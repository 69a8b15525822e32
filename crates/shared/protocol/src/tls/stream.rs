//! An established TLS connection. rustls's own stream copies each received byte four times and
//! keeps buffers for an idle robot (`journal/decisions/backlog-path.md`). This one copies once and keeps none.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use cbb_platform::BoxedStream;
use rustls::kernel::KernelConnection;
use rustls::{AlertDescription, ContentType, Error, ExtractedSecrets, InvalidMessage};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::record::{
    HEADER_BYTES, MAX_CONTENT_BYTES, OVERHEAD_BYTES, RecordCipher, create_protocol_error, parse_record_length,
};

const READ_BYTES: usize = 128 << 10;
/// The most content of one socket write.
const MAX_WRITE_BYTES: usize = 256 << 10;
/// Records after which the sender changes its key; RFC 8446, section 5.5, allows 2^24.5.
const MAX_RECORDS_PER_KEY: u64 = if cfg!(test) { 20 } else { 1 << 23 };
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
/// A key update that asks for one in return.
const KEY_UPDATE_REQUEST: &[u8] = &[24, 0, 0, 1, 1];

thread_local! {
    // Connections pass these on whenever they have to wait, so the buffers stay in the core's cache.
    static SPARE_INPUT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    static SPARE_OUTPUT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// rustls's derivation of successive keys, for a client or a server.
trait KeySchedule: Send {
    fn derive_sender(&mut self) -> io::Result<RecordCipher>;
    fn derive_receiver(&mut self) -> io::Result<RecordCipher>;
}

impl<Data: Send> KeySchedule for KernelConnection<Data> {
    fn derive_sender(&mut self) -> io::Result<RecordCipher> {
        self.update_tx_secret().map(RecordCipher::new).map_err(create_protocol_error)
    }

    fn derive_receiver(&mut self) -> io::Result<RecordCipher> {
        self.update_rx_secret().map(RecordCipher::new).map_err(create_protocol_error)
    }
}

/// An authenticated, encrypted connection. Its end is reported as `UnexpectedEof`.
pub struct TlsStream {
    socket: BoxedStream,
    key_schedule: Box<dyn KeySchedule>,
    /// `None` after a record was refused, so that no later one is accepted.
    receiver: Option<RecordCipher>,
    input: Vec<u8>,
    /// The decrypted bytes of `input` that the caller has not read.
    content: Range<usize>,
    /// The offset in `input` of the first record that is still encrypted.
    record_offset: usize,
    sender: RecordCipher,
    is_key_update_requested: bool,
    output: Vec<u8>,
    /// The number of bytes of `output` that the socket has accepted.
    sent_length: usize,
}

impl TlsStream {
    pub(super) fn new<Data: Send + 'static>(
        socket: BoxedStream,
        (secrets, key_schedule): (ExtractedSecrets, KernelConnection<Data>),
    ) -> Self {
        Self {
            socket,
            key_schedule: Box::new(key_schedule),
            receiver: Some(RecordCipher::new(secrets.rx)),
            input: Vec::new(),
            content: 0..0,
            record_offset: 0,
            sender: RecordCipher::new(secrets.tx),
            is_key_update_requested: false,
            output: Vec::new(),
            sent_length: 0,
        }
    }

    /// Processes the next record of `input`. Returns false if it is incomplete.
    fn open_next_record(&mut self) -> io::Result<bool> {
        let encrypted = &mut self.input[self.record_offset..];
        let length = encrypted.first_chunk().map(parse_record_length).transpose()?;
        let Some(record) = length.and_then(|length| encrypted.get_mut(..length)) else {
            return Ok(false);
        };
        let mut receiver = self.receiver.take().ok_or_else(|| create_protocol_error(Error::DecryptError))?;
        let (content_type, content_length) = receiver.open_record(record)?;
        let start = self.record_offset + HEADER_BYTES;
        match (content_type, &record[HEADER_BYTES..][..content_length]) {
            (ContentType::ApplicationData, _) => self.content = start..start + content_length,
            (ContentType::Handshake, message @ (KEY_UPDATE | KEY_UPDATE_REQUEST)) => {
                self.is_key_update_requested |= message == KEY_UPDATE_REQUEST;
                receiver = self.key_schedule.derive_receiver()?;
            }
            (ContentType::Alert, &[_, description]) => {
                return Err(match description.into() {
                    AlertDescription::CloseNotify => io::ErrorKind::UnexpectedEof.into(),
                    description => create_protocol_error(Error::AlertReceived(description)),
                });
            }
            _ => return Err(create_protocol_error(InvalidMessage::InvalidContentType)),
        }
        self.record_offset += record.len();
        self.receiver = Some(receiver);
        Ok(true)
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.input.drain(..std::mem::take(&mut self.record_offset));
        if self.input.capacity() < READ_BYTES {
            let partial_record = std::mem::replace(&mut self.input, SPARE_INPUT.take());
            self.input.clear();
            self.input.reserve_exact(READ_BYTES);
            self.input.extend_from_slice(&partial_record);
        }
        let result = pin!(self.socket.read_buf(&mut self.input)).poll(context)?;
        if result.is_pending() {
            // The copy has no spare capacity, so an idle or slow connection holds no buffer.
            let partial_record = self.input.clone();
            SPARE_INPUT.set(std::mem::replace(&mut self.input, partial_record));
        }
        result.map(|length| if length == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }

    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.sent_length < self.output.len() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.output[self.sent_length..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.sent_length += length,
            }
        }
        if std::mem::take(&mut self.sent_length) > 0 {
            self.output.clear();
            SPARE_OUTPUT.set(std::mem::take(&mut self.output));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for TlsStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.content.is_empty() {
            if !this.open_next_record()? {
                ready!(this.poll_receive(context))?;
            }
        }
        let length = this.content.len().min(buffer.remaining());
        buffer.put_slice(&this.input[this.content.start..][..length]);
        this.content.start += length;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        ready!(this.poll_send(context))?;
        let length = slices.iter().map(|slice| slice.len()).sum::<usize>().min(MAX_WRITE_BYTES);
        this.output = SPARE_OUTPUT.take();
        this.output.reserve_exact(length + length.div_ceil(MAX_CONTENT_BYTES) * OVERHEAD_BYTES);
        if std::mem::take(&mut this.is_key_update_requested) || this.sender.record_count >= MAX_RECORDS_PER_KEY {
            this.sender.seal_record(ContentType::Handshake, &mut this.output, |output| output.extend(KEY_UPDATE));
            this.sender = this.key_schedule.derive_sender()?;
        }
        let (mut slices, mut slice) = (slices.iter(), &[][..]);
        for offset in (0..length).step_by(MAX_CONTENT_BYTES) {
            this.sender.seal_record(ContentType::ApplicationData, &mut this.output, |output| {
                let end = output.len() + MAX_CONTENT_BYTES.min(length - offset);
                while output.len() + slice.len() < end {
                    output.extend_from_slice(slice);
                    slice = slices.next().expect("the slices hold at least length bytes");
                }
                let (head, tail) = slice.split_at(end - output.len());
                output.extend_from_slice(head);
                slice = tail;
            });
        }
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
