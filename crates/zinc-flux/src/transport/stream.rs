//! Messages over one non-blocking TLS socket.
//!
//! Invariant: at most `TLS_BUFFER_BYTES` of a message are encrypted ahead of the socket, so a
//! large snapshot is neither duplicated in memory nor encrypted in one long step.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};

use bytes::BytesMut;
use mio::net::TcpStream;
use rustls::pki_types::CertificateDer;

use super::error::ConnectionError;
use super::message::{Control, Message, MessageDecoder, OutboundMessage};

const TLS_BUFFER_BYTES: usize = 512 << 10;

pub(super) struct MessageStream {
    pub socket: TcpStream,
    tls: rustls::Connection,
    decoder: MessageDecoder,
    outbound: VecDeque<OutboundMessage>,
    /// Whether the last write returned `WouldBlock`.
    pub is_write_blocked: bool,
}

impl MessageStream {
    pub fn new(socket: TcpStream, mut tls: rustls::Connection) -> Self {
        tls.set_buffer_limit(Some(TLS_BUFFER_BYTES));
        Self {
            socket,
            tls,
            decoder: MessageDecoder::default(),
            outbound: VecDeque::new(),
            is_write_blocked: false,
        }
    }

    /// Returns the peer's certificate, whose issuer TLS has verified.
    pub fn get_peer_certificate(&self) -> Result<&CertificateDer<'static>, rustls::Error> {
        let chain = self.tls.peer_certificates().unwrap_or_default();
        chain.first().ok_or(rustls::Error::NoCertificatesPresented)
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    pub fn set_max_packet_bytes(&mut self, byte_count: usize) {
        self.decoder.max_packet_bytes = byte_count;
    }

    pub fn has_partial_message(&self) -> bool {
        self.decoder.has_partial_message()
    }

    /// Reads from the socket once, through `buffer`, and appends the completed messages.
    /// Returns the number of bytes read, which is 0 if the socket is empty.
    pub fn read_messages(
        &mut self,
        buffer: &mut [u8],
        spare_buffer: &mut BytesMut,
        messages: &mut Vec<Message>,
    ) -> Result<usize, ConnectionError> {
        let byte_count = match convert_would_block(self.socket.read(buffer))? {
            None => return Ok(0),
            Some(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
            Some(byte_count) => byte_count,
        };
        // `read_tls` takes 4 KiB per call, which would be one system call each on the socket.
        let mut ciphertext = &buffer[..byte_count];
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
            }
            let mut plaintext_bytes = self.tls.process_new_packets()?.plaintext_bytes_to_read();
            let mut reader = self.tls.reader();
            while plaintext_bytes > 0 {
                let chunk = reader.fill_buf()?;
                let chunk_bytes = chunk.len();
                self.decoder.decode(chunk, spare_buffer, messages)?;
                reader.consume(chunk_bytes);
                plaintext_bytes -= chunk_bytes;
            }
        }
        Ok(byte_count)
    }

    pub fn push_control(&mut self, control: &Control) {
        // Any queued message proves liveness as well as a pong does. This bounds the queue.
        if *control != Control::Pong || self.outbound.is_empty() {
            self.outbound
                .push_back(OutboundMessage::from_control(control));
        }
    }

    /// Writes the queued messages, then those of `take_packet`, until none is left or the socket
    /// is full. Appends their buffers to `sent_buffers`, and returns the number of bytes written.
    pub fn write_messages(
        &mut self,
        sent_buffers: &mut Vec<Vec<u8>>,
        mut take_packet: impl FnMut() -> Option<Vec<u8>>,
    ) -> io::Result<usize> {
        let mut total_bytes = 0;
        while !self.is_write_blocked {
            self.encrypt_messages(sent_buffers, &mut take_packet)?;
            if !self.tls.wants_write() {
                break;
            }
            match convert_would_block(self.tls.write_tls(&mut self.socket))? {
                Some(byte_count) => total_bytes += byte_count,
                None => self.is_write_blocked = true,
            }
        }
        Ok(total_bytes)
    }

    fn encrypt_messages(
        &mut self,
        sent_buffers: &mut Vec<Vec<u8>>,
        take_packet: &mut impl FnMut() -> Option<Vec<u8>>,
    ) -> io::Result<()> {
        while let Some(mut message) = self
            .outbound
            .pop_front()
            .or_else(|| take_packet().map(OutboundMessage::from_packet))
        {
            message.written_bytes += self
                .tls
                .writer()
                .write_vectored(&message.get_remainder().map(IoSlice::new))?;
            if !message.is_written() {
                self.outbound.push_front(message);
                break;
            }
            sent_buffers.push(message.payload);
        }
        Ok(())
    }
}

/// Maps `WouldBlock` to `None`.
pub(super) fn convert_would_block<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
