// Gathers a share of each live picture from the replicas, and gives it to any number of readers in
// one message each. It keeps nothing that must last, and knows only what readers tell it.
#pragma once

#include <deque>

#include "reader/asker.h"

namespace freezeframe {

class Collector final : public Machine {
 public:
  // Ten shares at 1,000 pictures a second, each waiting a second. Past any bound a request goes
  // unanswered, and its reader asks the replicas.
  static constexpr std::size_t requests_max = 10'000;
  static constexpr std::size_t questions_max = 10 * requests_max;
  static constexpr std::size_t share_questions_max = 10'000;
  static constexpr std::size_t request_bytes_max = 32 << 20;

  // Finished shares are kept for readers who ask a little later: 100 ms of two at full load.
  static constexpr std::size_t kept_bytes_max = 16 << 20;

  struct Counts {
    std::uint64_t requests = 0;
    std::uint64_t refused = 0;   // For want of room.
    std::uint64_t gathered = 0;  // Shares, each of which may have served many requests.
    std::uint64_t failed = 0;
    std::uint64_t evictions = 0;  // That it asked for.
    std::size_t waiting = 0;      // Requests, now.
  };

  // `seed` must differ between runs.
  Collector(Network& network, std::uint64_t seed)
      : network_(network), asker_(network, seed, {}, reads::timing::collector_evicts_one_in) {}

  Counts counts() const;

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override { asker_.on_disconnect(peer, now); }
  Uptime on_turn(Now now) override;

 private:
  struct Request {
    Peer reader{};
    ReadId id{};
    bool spare = false;
  };
  struct Share {
    std::vector<Answer> answers;
    std::size_t missing = 0;
    std::size_t bytes = 0;
    bool failed = false;
    std::vector<Request> requests;
  };
  using Shares = std::map<Bytes, Share>;  // By their questions.
  struct Kept {
    Shares::iterator share;
    Uptime until;
    std::size_t bytes = 0;
  };

  bool has_room_for(const AskShare& ask) const;
  void on_request(Peer from, AskShare&& ask, Now now);
  void gather(Shares::iterator share, AskShare&& ask, Now now);
  void on_answer(Shares::iterator share, std::size_t part, GroupId group, Result<Answer> answer);
  void conclude(Shares::iterator share);
  void reply(const Share& share, std::span<const Request> requests);
  void forget(Shares::iterator share);

  Network& network_;
  reads::Asker asker_;
  Shares shares_;
  std::deque<Kept> kept_;
  std::map<GroupId, Nodes> rosters_;
  std::size_t request_bytes_ = 0;
  std::size_t questions_ = 0;  // That are being asked.
  std::size_t kept_bytes_ = 0;
  Counts counts_;
  Uptime now_;
  Uptime gathered_at_ = long_ago;
};

}  // namespace freezeframe
