// Prints the answers of `write` in the order of its input, each as soon as those before it are out.
#pragma once

#include <condition_variable>
#include <cstdio>
#include <deque>
#include <mutex>
#include <thread>

#include "freezeframe/gateway.h"

namespace freezeframe {

// Thread-safe. It prints on a thread of its own, so that a slow reader never stalls the gateway.
class AnswerPrinter {
 public:
  explicit AnswerPrinter(std::FILE* out);
  ~AnswerPrinter() { close(); }

  // Keeps a place for the answer to this line of input, and gives its ticket.
  std::uint64_t expect(std::size_t line);

  void answer(const Verdicts& verdicts, const Gateway& gateway);
  void refuse(std::uint64_t ticket, const std::string& why);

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
    bool answered = false;
    Verdict verdict = Verdict::saved;
    Token token;  // Its instant is the stamp.
    std::string error;
  };

  static void append_answer(const Place& place, std::string& out);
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
