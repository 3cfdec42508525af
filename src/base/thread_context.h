// A library's context that is too costly to make for each call.
#pragma once

#include <memory>

#include "base/check.h"

namespace freezeframe {

template <auto create, auto destroy>
auto* context_of_this_thread() {
  thread_local const std::unique_ptr<std::remove_pointer_t<decltype(create())>, decltype(destroy)>
      context(create(), destroy);
  CHECK(context != nullptr, "there is memory for a context");
  return context.get();
}

}  // namespace freezeframe
