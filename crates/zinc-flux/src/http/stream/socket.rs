//! A non-blocking client socket, with or without TLS.

use std::io::{self, ErrorKind, Read, Write};

use mio::net::TcpStream;
use rustls::ServerConnection;

pub(in crate::http) struct ClientSocket {
    pub(super) tcp: TcpStream,
    tls: Option<Box<ServerConnection>>,
}

impl ClientSocket {
    /// Takes `tcp` out of its runtime, and appends to `input` what `tls` has already decrypted.
    pub fn new(
        tcp: tokio::net::TcpStream,
        mut tls: Option<ServerConnection>,
        input: &mut Vec<u8>,
    ) -> io::Result<Self> {
        if let Some(tls) = &mut tls {
            take_plaintext(tls, input)?;
        }
        Ok(Self {
            tcp: TcpStream::from_std(tcp.into_std()?),
            tls: tls.map(Box::new),
        })
    }

    /// Reads from the socket once, through `buffer`, and appends the plaintext to `input`.
    /// Returns the number of bytes read, which is 0 if the socket is empty.
    pub(super) fn read_input(
        &mut self,
        buffer: &mut [u8],
        input: &mut Vec<u8>,
    ) -> io::Result<usize> {
        let byte_count = match self.tcp.read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            result => result?,
        };
        let mut bytes = &buffer[..byte_count];
        let Some(tls) = &mut self.tls else {
            input.extend_from_slice(bytes);
            return Ok(byte_count);
        };
        while !bytes.is_empty() {
            if tls.read_tls(&mut bytes)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            take_plaintext(tls, input)?;
        }
        Ok(byte_count)
    }

    /// Returns whether TLS holds output that the socket has not accepted.
    pub(super) fn has_buffered_output(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// Writes `output` until the socket is full, and removes what was accepted.
    pub(super) fn write_output(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        let mut offset = 0;
        let result = loop {
            let step = match &mut self.tls {
                Some(tls) if tls.wants_write() => tls.write_tls(&mut self.tcp).map(|_| 0),
                _ if offset == output.len() => break Ok(()),
                Some(tls) => tls.writer().write(&output[offset..]),
                None => self.tcp.write(&output[offset..]),
            };
            match step {
                Ok(byte_count) => offset += byte_count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break Ok(()),
                Err(error) => break Err(error),
            }
        };
        output.drain(..offset);
        result
    }
}

fn take_plaintext(tls: &mut ServerConnection, input: &mut Vec<u8>) -> io::Result<()> {
    let state = tls.process_new_packets().map_err(io::Error::other)?;
    let start = input.len();
    input.resize(start + state.plaintext_bytes_to_read(), 0);
    tls.reader().read_exact(&mut input[start..])
}
