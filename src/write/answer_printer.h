// Prints the answers of `write` in the order of its input, each as soon as those before it are out.
#pragma once

#include <condition_variable>
#include <cstdio>
#include <deque>
#include <mutex>
#include <thread>

#include "write/shared_gateway.h"

namespace freezeframe {

// Thread-safe. It prints on a thread of its own, so that a slow reader never stalls the gateway.
class AnswerPrinter {
 public:
  explicit AnswerPrinter(std::FILE* out);
  ~AnswerPrinter() { close(); }

  // Keeps a place for a record of this line of input, and gives its ticket. A line with several
  // records gets one answer: that of the first which is not stored, or else not saved.
  std::uint64_t expect(std::size_t line, bool ends_line = true);

  void answer(const CallersVerdicts& own, const Gateway& gateway);
  void refuse(std::uint64_t ticket, const std::string& why);

  // Those of these that have no verdict yet are answered as `spooled`.
  void answer_spooled(std::span<const std::uint64_t> tickets);

  // How many places are kept. `drain` waits until the answers that can be printed have been.
  std::size_t unprinted() const;
  void drain();

  // Waits until only so many places are kept. False once the first has had no answer for that long.
  bool drain_to(std::size_t places, Duration silence_max);

  void close();

  std::uint64_t expected() const;
  std::uint64_t rejected() const;
  std::optional<std::size_t> first_unanswered_line() const;

 private:
  struct Place {
    std::size_t line = 0;
    bool ends_line = true;
    bool answered = false;
    std::optional<Verdict> verdict;  // Once it is answered, it has none only if it is spooled.
    Token token;                     // Its instant is the stamp.
    std::string error;

    int gravity() const;
  };

  static void append_answer(const Place& place, std::string& out);
  Place* unanswered(std::uint64_t ticket);
  bool can_print() const { return !places_.empty() && places_.front().answered; }
  void print_until_closed();

  std::FILE* out_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Place> places_;
  std::uint64_t first_ticket_ = 0;
  std::uint64_t rejected_ = 0;
  bool closed_ = false;
  std::thread thread_;
};

}  // namespace freezeframe
