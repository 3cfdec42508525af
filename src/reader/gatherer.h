// Puts a query to every group that matters, and gathers the answers: all of them, or none.
#pragma once

#include <atomic>
#include <mutex>

#include "reader/asker.h"
#include "reader/placement.h"

namespace freezeframe::reads {

// How a reader reaches its Askers and the catalogue.
class Dispatcher {
 public:
  virtual ~Dispatcher() = default;

  // Hands each task to the Asker of its group.
  virtual void dispatch(std::vector<Asker::Task> tasks) = 0;

  // Fetches the catalogue, and gives it to `Gatherer::update`. Then, or if that fails, calls
  // `done`.
  virtual void refresh(std::function<void()> done) = 0;

  // The same, but if the caller chose a wait, `done` comes soon after that is over in any case.
  virtual void refresh_within(const ReadTerms& /*terms*/, std::function<void()> done) {
    refresh(std::move(done));
  }

  // Runs a long job where it holds up no Asker.
  virtual void offload(std::function<void()> job) = 0;
};

// Receives one read's answers.
class Receiver {
 public:
  virtual ~Receiver() = default;

  // Starts an attempt. There is another if the answers show that the placement was out of date.
  virtual void begin(const Parts& /*parts*/) {}

  // Comes before `begin`. A range that selects no sensors may then have records of the `others`,
  // which the receiver must drop.
  virtual void leave_out(std::span<const SensorId> /*others*/) {}

  // For work that need not wait for the last answer. Askers may call it side by side, for
  // different parts, and even after `finish` has been given an error.
  virtual Result<> take(std::size_t /*part*/, const Answer& /*answer*/) { return {}; }

  // Called once.
  virtual void finish(Result<Parts> parts) = 0;
};

// Any thread may call it. It must outlive the reads.
class Gatherer {
 public:
  explicit Gatherer(Dispatcher& dispatcher) : dispatcher_(dispatcher) {}

  // Gives `change` the placement, and returns what it returns.
  template <class Change>
  auto update(Change change) {
    const std::lock_guard lock(mutex_);
    return change(placement_);
  }

  void gather(Query query, const ReadTerms& terms, std::shared_ptr<Receiver> receiver);
  void gather(Query query, const ReadTerms& terms, std::function<void(Result<Parts>)> done);

  // For the later pages of a read. Each follows its group, if that has moved to other nodes.
  void ask_further(std::vector<Asker::Task> tasks);

  // For the reads that allow them.
  void set_lost(std::span<const LostSpan> spans);

  Dispatcher& dispatcher() { return dispatcher_; }

  // Each scan holds one of these, so its `use_count` tells how many share the reader's memory.
  std::shared_ptr<const void> scan_ticket() const { return scan_ticket_; }

 private:
  struct Request {
    Query query;
    ReadTerms terms;
    std::shared_ptr<Receiver> receiver;
    unsigned attempts = 0;
    unsigned refreshes = 0;
    std::uint64_t version = 0;  // Of the placement, at the latest attempt.
    bool sought_rivals = false;
    bool asked_laggard = false;
    Reach reach;
    unsigned fetches = 0;               // Of the catalogue, for a change of class.
    std::vector<Hold> lost;             // What the latest attempt left out.
    std::vector<std::size_t> recalled;  // Its parts of resting groups, which it did not ask.
    bool asks_all = false;
  };
  struct Attempt;

  bool take_newest_roster(Question& question);  // Returns whether it is another.
  void attempt(Request request);
  void ask_own_groups(Request request, std::vector<SensorId> members);
  void ask_for_moves(Request request, std::vector<SensorId> members);
  void fetch_classes(Request request);
  const Part* laggard_among(const Parts& parts, const Request& request) const;
  void ask_first(const Part& part, Request request);
  void on_page(const std::shared_ptr<Attempt>& attempt, std::size_t part, Result<Answer> answer,
               std::shared_ptr<Records> earlier);
  void on_answer(Attempt& attempt, std::size_t part, Result<Answer> answer);
  void conclude(Attempt& last);
  void finish_or_seek_rivals(Request request, Parts parts);
  void refresh_and_retry(Request request, Error error);

  Dispatcher& dispatcher_;
  std::mutex mutex_;
  Placement placement_;
  std::vector<Hold> lost_;                      // Rising, and apart.
  std::atomic<unsigned> refused_in_a_row_ = 0;  // Wide pictures, for a group that was behind.
  std::atomic<GroupId> laggard_{};              // The last such group.
  const std::shared_ptr<const void> scan_ticket_ = std::make_shared<char>();
};

// The error for an answer of the wrong kind or shape, which only a faulty node could send.
tl::unexpected<Error> malformed(const Answer& answer);

// Replaces the contents of `records` with a group's part of a picture.
Result<> decode_picture(const Answer& answer, Records& records);

}  // namespace freezeframe::reads
