// Real loops on loopback, driving a machine that only records and echoes.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "runtime/clock.h"
#include "runtime/cluster/local_cluster.h"
#include "runtime/event_loop.h"
#include "wire/message.h"

namespace freezeframe::runtime {

class TemporaryFolder {
 public:
  TemporaryFolder() { std::filesystem::create_directories(path); }
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;
  ~TemporaryFolder() { std::filesystem::remove_all(path); }

  const std::filesystem::path path =
      std::filesystem::path(testing::TempDir()) / ("freezeframe-" + new_cluster_id());
};

inline void require(const Result<>& result) {
  if (!result) throw std::runtime_error(result.error().message);
}

// The bound is only there so that a hang fails.
template <class Condition>
[[nodiscard]] bool eventually(const Condition& condition) {
  for (const Uptime deadline = steady_now() + 60s; steady_now() < deadline;) {
    if (condition()) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

// A message that any role may send. Its group serves as a label.
inline Message ping(std::uint32_t label) { return {GroupId{label}, GroupMessage{AskStatus{}}}; }

// A bulk message.
inline Message cargo(std::uint32_t label, std::size_t size) {
  Bytes body(size);
  for (std::size_t i = 0; i < size; ++i) body[i] = static_cast<std::uint8_t>(i * 131 + label);
  return {GroupId{label}, GroupMessage{Append{.batch = {.body = SharedBytes(std::move(body))}}}};
}

class Station final : public Machine {
 public:
  struct Arrival {
    Peer from;
    Message message;
  };

  Station(const ClusterFile& cluster, const LoopOptions& options)
      : loop(EventLoop::create(cluster, options).value()) {
    if (options.node) require(loop->listen(cluster.find(*options.node)->address));
    loop->start(*this);
  }
  Station(const Station&) = delete;
  Station& operator=(const Station&) = delete;
  ~Station() override { loop->stop(); }

  void send(Peer to, const Message& message) const {
    loop->call([&] { loop->network().send(to, message); });
  }

  std::vector<Arrival> arrivals() const {
    return loop->call([this] { return arrivals_; });
  }

  std::vector<Peer> disconnects() const {
    return loop->call([this] { return disconnects_; });
  }

  bool has(std::uint32_t label) const {
    return std::ranges::any_of(arrivals(), [&](const Arrival& arrival) {
      return arrival.message.group == GroupId{label};
    });
  }

  // Sends until the peer's echo comes back, as the protocol would.
  [[nodiscard]] bool reaches(Peer peer, std::uint32_t label) const {
    return eventually([&] {
      send(peer, ping(label));
      return has(label);
    });
  }

  const std::unique_ptr<EventLoop> loop;

 private:
  void on_message(Peer from, Message&& message, Now /*now*/) override {
    if (!is_node(from)) loop->network().send(from, message);
    arrivals_.push_back({from, std::move(message)});
  }
  void on_disconnect(Peer peer, Now /*now*/) override { disconnects_.push_back(peer); }
  Uptime on_turn(Now /*now*/) override { return never; }

  std::vector<Arrival> arrivals_;
  std::vector<Peer> disconnects_;
};

constexpr Peer node_0 = peer_of(NodeId{0});
constexpr Peer node_1 = peer_of(NodeId{1});

class TestCluster {
 public:
  explicit TestCluster(bool tls = false)
      : file(plan_local_cluster(folder.path,
                                {.nodes = 2, .host = private_loopback_host(), .tls = tls})
                 .value()) {}

  std::unique_ptr<Station> node(std::uint32_t id) const {
    return std::make_unique<Station>(file, LoopOptions{.role = Role::node, .node = NodeId{id}});
  }

  std::unique_ptr<Station> client(Role role = Role::writer) const {
    return std::make_unique<Station>(file, LoopOptions{.role = role});
  }

  TemporaryFolder folder;
  ClusterFile file;
};

// What a client is told once its wait for an answer has run out.
inline Error timeout_of(const Station& client) {
  return client.loop->explain({ErrorCode::unavailable, "silence"});
}

// Keeps sending until the client has been refused.
inline Error refusal_of(const Station& client, Peer peer, const Message& message = ping(0)) {
  EXPECT_TRUE(eventually([&] {
    client.send(peer, message);
    return timeout_of(client).message != "silence";
  }));
  return timeout_of(client);
}

}  // namespace freezeframe::runtime
