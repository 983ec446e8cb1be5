// Ownership and exceptions for the handles of zinc_flux.h.
#pragma once

#include <memory>
#include <stdexcept>

#include "zinc_flux.h"

inline void check_status(ZfStatus status) {
  if (status != ZF_STATUS_OK) {
    throw std::runtime_error(zf_get_error_message());
  }
}

struct HandleDeleter {
  void operator()(ZfNode* node) const { zf_node_shut_down(node); }
  void operator()(ZfBatch* batch) const { zf_batch_end(batch); }
  // A tick reaches its deleter only if its physics threw.
  void operator()(ZfTick* tick) const { zf_tick_roll_back(tick, true); }
  void operator()(ZfReply* reply) const { zf_reply_free(reply); }
  void operator()(ZfQuantizer* quantizer) const { zf_quantizer_free(quantizer); }
};

template <typename T>
using Handle = std::unique_ptr<T, HandleDeleter>;

// Calls `function` and returns its last parameter, which is an output of type T.
template <typename T>
T get_output(auto function, auto... arguments) {
  T output{};
  check_status(function(arguments..., &output));
  return output;
}

template <typename T>
Handle<T> create_handle(auto function, auto... arguments) {
  return Handle<T>(get_output<T*>(function, arguments...));
}
