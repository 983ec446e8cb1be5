//! Decodes and sends the messages of the request channel.

use zinc_flux_replication::NodeId;

use super::{BorrowedMessage, InboundRequest, ReplyTo, RequestMessage};
use crate::context::{Channel, Context};

impl Context {
    /// Processes one message of [`Channel::Request`].
    pub(crate) fn handle_request_message(
        &mut self,
        from: NodeId,
        payload: &[u8],
    ) -> Result<(), postcard::Error> {
        match postcard::from_bytes::<RequestMessage>(payload)? {
            RequestMessage::Request {
                id,
                group,
                is_resent,
                request,
            } => {
                let reply_to = ReplyTo { node: from, id };
                self.accept_request(
                    InboundRequest {
                        reply_to,
                        group,
                        request,
                    },
                    is_resent,
                );
            }
            RequestMessage::Response { id, result } => self.handle_response(from, id, result),
        }
        Ok(())
    }

    pub(super) fn send_request_message(
        &mut self,
        peer: NodeId,
        message: &BorrowedMessage<'_>,
    ) -> usize {
        self.send_message(peer, Channel::Request, message)
    }
}
