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
                mut is_resent,
                batch_term,
                request,
            } => {
                if let Some((group, term)) = group.zip(batch_term)
                    && (self.replication.get_route(group)).is_some_and(|route| term < route.term)
                {
                    is_resent = true;
                    // A client's retry of the batch then has the current term.
                    self.send_route(from, group);
                }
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
            RequestMessage::Query { id, attempt_number } => {
                if !self.answer_duplicate(ReplyTo { node: from, id }) {
                    self.send_request_message(
                        from,
                        &RequestMessage::Missing { id, attempt_number },
                    );
                }
            }
            RequestMessage::InProgress { id } => self.confirm_request(from, id),
            RequestMessage::FormerNodes { id, nodes } => self.add_cut_candidates(id, &nodes),
            RequestMessage::Missing { id, attempt_number } => {
                self.resend_missing_request(from, id, attempt_number);
            }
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
