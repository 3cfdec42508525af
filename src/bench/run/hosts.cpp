#include "bench/run/hosts.h"

#include <fcntl.h>

#include <algorithm>

#include "bench/run/coordinator_link.h"
#include "bench/run/local_processes.h"
#include "runtime/network/socket.h"
#include "text/time_text.h"

namespace freezeframe::bench {

Result<std::unique_ptr<Hosts>> Hosts::gather(const Address& address, std::uint32_t count,
                                             const Interruptions& interruptions) {
  const Descriptor listener = TRY(listen_at(TRY(resolve(address))));
  auto self = std::make_unique<Hosts>();
  const bool gathered =
      TRY(interruptions.wait_for(CoordinatorLink::patience, [&]() -> Result<bool> {
        TRY(self->admit(listener));
        return self->hosts_.size() == count;
      }));
  if (!gathered) {
    return fail(ErrorCode::unavailable, "only {} of {} hosts had joined after {}",
                self->hosts_.size(), count, format_duration(CoordinatorLink::patience));
  }
  // So that the same machines get the same shares each time.
  self->hosts_.sort([](const Host& one, const Host& other) { return one.address < other.address; });
  return self;
}

Result<> Hosts::admit(const Descriptor& listener) {
  SocketAddress peer;
  Descriptor socket = accept_from(listener, peer);
  if (!socket) return {};
  ::fcntl(socket.get(), F_SETFL, 0);  // A line blocks.
  Host& host = hosts_.emplace_back(Host{.address = TRY(parse_address(peer.text())).host,
                                        .line = std::make_unique<Line>(std::move(socket))});
  host.thread = std::jthread([this, &host] {
    const Result<> heard = hear(host);
    const std::lock_guard lock(mutex_);
    mishaps_.push_back(fmt::format("the host at {} left: {}", host.address, heard.error().message));
  });
  return {};
}

Hosts::~Hosts() {
  for (const Host& host : hosts_) host.line->hang_up();
}

// Never succeeds.
Result<> Hosts::hear(Host& host) {
  if (!std::holds_alternative<Enlist>(TRY(host.line->receive()))) {
    return fail(ErrorCode::usage, "it is not a `bench-host`");
  }
  while (true) {
    Note note = TRY(host.line->receive());
    if (const auto* question = std::get_if<AskTime>(&note)) {
      TRY(host.line->send(TellTime{question->sent, wall_now()}));
    } else if (auto* stats = std::get_if<ProcessStats>(&note)) {
      const std::lock_guard lock(mutex_);
      if (!stats->mishap.empty()) {
        mishaps_.push_back(fmt::format("at {}, {}", host.address, stats->mishap));
      }
      clock_error_bound_ = std::max(clock_error_bound_, stats->clock_error_bound);
      host.stats = std::move(*stats);
    }
  }
}

std::vector<std::string> Hosts::addresses() const {
  std::vector<std::string> addresses;
  for (const Host& host : hosts_) addresses.push_back(host.address);
  return addresses;
}

Result<> Hosts::assign(Assignment assignment) {
  TRY(check_alive(false));
  for (const Host& host : hosts_) {
    TRY(host.line->send(assignment));
    ++assignment.host;
  }
  return {};
}

bool Hosts::ready() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(hosts_, [](const Host& host) { return host.stats.has_value(); });
}

Result<> Hosts::start(Instant origin) {
  for (const Host& host : hosts_) TRY(host.line->send(Start{origin}));
  return {};
}

Result<> Hosts::check_alive(bool /*sensors_done*/) {
  const std::lock_guard lock(mutex_);
  if (mishaps_.empty()) return {};
  const std::string first = std::move(mishaps_.front());
  mishaps_.pop_front();
  return fail(ErrorCode::failed, "{}", first);
}

Usage Hosts::usage() const {
  const std::lock_guard lock(mutex_);
  Usage usage;
  for (const Host& host : hosts_) usage.add(host.stats->usage);
  return usage;
}

Memory Hosts::memory() const {
  Memory memory{.total = own_memory()};
  const std::lock_guard lock(mutex_);
  for (const Host& host : hosts_) {
    const Memory& share = host.stats->memory;
    memory = {std::max(memory.largest_node, share.largest_node),
              std::max(memory.largest_gateway, share.largest_gateway), memory.nodes + share.nodes,
              memory.total + share.total};
  }
  return memory;
}

std::string Hosts::storage() const {
  const std::lock_guard lock(mutex_);
  return hosts_.front().stats->storage;
}

std::string Hosts::scheduling() const {
  const std::lock_guard lock(mutex_);
  return hosts_.front().stats->scheduling;
}

Duration Hosts::clock_error_bound() const {
  const std::lock_guard lock(mutex_);
  return clock_error_bound_;
}

}  // namespace freezeframe::bench
