// Starting threads. A service or a container may have a limit on its tasks, and the standard
// library throws at that limit, which would end the process.
#pragma once

#include <future>
#include <system_error>
#include <thread>

#include "base/fail.h"

namespace freezeframe {

// Fails as `unavailable`, since there may be room later. `work` may take a stop token.
template <class Work>
Result<std::jthread> start_thread(Work work) {
  try {
    return std::jthread(std::move(work));
  } catch (const std::system_error& error) {
    return fail(ErrorCode::unavailable,
                "cannot start a thread ({}); raise the limit on tasks, or on memory",
                error.code().message());
  }
}

template <class Work>
Result<> start_detached(Work work) {
  TRY(start_thread(std::move(work))).detach();
  return {};
}

// As `std::async`, for work that the caller could do itself. With no thread to be had, it does that
// before it returns.
template <class... Call>
auto in_background(Call&&... call) {
  const auto work =
      std::make_shared<std::tuple<std::decay_t<Call>...>>(std::forward<Call>(call)...);
  const auto run = [work] {
    return std::apply([](auto&... parts) { return std::invoke(std::move(parts)...); }, *work);
  };
  try {
    return std::async(std::launch::async, run);
  } catch (const std::system_error&) {
    auto done_here = std::async(std::launch::deferred, run);
    done_here.wait();
    return done_here;
  }
}

}  // namespace freezeframe
