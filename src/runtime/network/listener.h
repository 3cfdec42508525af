// Accepts connections, and keeps what they cost within bounds.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "runtime/network/visitor.h"

namespace freezeframe::runtime {

class Listener {
 public:
  static constexpr std::size_t visitors_max = 32'768;

  // Connections that have not greeted. Past this many, or past this long, the oldest is closed.
  static constexpr std::size_t strangers_max = 512;
  static constexpr Duration stranger_patience = 5s;

  // For all visitors' unfinished frames, in and out. Past it, the one that holds most is closed.
  static constexpr std::size_t memory_max = 64 << 20;

  Listener(Endpoint& endpoint, Visitor::AnswerHttp answer_http)
      : endpoint_(endpoint), answer_http_(std::move(answer_http)) {}

  // `unsafe` beyond loopback, unless the cluster has TLS or is declared insecure.
  Result<> listen(const Address& address);

  // Does nothing if that client has gone.
  void queue(Peer client, const Message& message);
  void flush();
  void close_revoked();

  Inflow inflow(Peer from) const;

  // For `status`, which may run where the issued credentials are not known.
  void warn_of_expiring_writers(std::vector<std::string>& warnings) const;

 private:
  struct Entry {
    std::unique_ptr<Visitor> visitor;
    std::size_t memory = 0;  // As last counted.
  };

  void accept_some();
  void admit(Descriptor socket, const SocketAddress& address);
  Result<> make_room_for(const Visitor& client);
  std::optional<Peer> newest_of_a_hog(std::size_t room) const;
  void on_ready(Peer id, std::uint32_t events);
  void count_memory(Entry& entry);
  void shed_memory();
  void close_stale_strangers();
  void expel(Peer id, const std::string& cause);
  void close(Peer id);

  Endpoint& endpoint_;
  Visitor::AnswerHttp answer_http_;
  Visitor::Admit admit_ = std::bind_front(&Listener::make_room_for, this);
  Descriptor socket_;
  std::uint64_t accepted_ = 0;
  boost::unordered_flat_map<Peer, Entry> visitors_;
  std::set<Peer> strangers_;  // Oldest first.
  std::vector<Peer> to_flush_;
  std::size_t memory_ = 0;
  bool sweep_due_ = false;
};

}  // namespace freezeframe::runtime
