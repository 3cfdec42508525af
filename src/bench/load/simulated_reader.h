// One reader of a scenario: a real Reader, and a thread that asks it for things on a timetable.
// It is open-loop: no read waits for an earlier one, and each is timed from when it was due.
#pragma once

#include <deque>
#include <set>

#include "bench/check/checker.h"
#include "bench/report/lags.h"
#include "freezeframe/reader.h"

namespace freezeframe::bench {

// What the parts of a run that read have in common.
struct ReadContext {
  const Fleet& fleet;
  const FleetIds& ids;
  Checker& checker;

  Elapsed now() const;
  void sleep_until(Elapsed time) const;
  ReadOptions options_for(const Selection& sensors) const;
};

class SimulatedReader {
 public:
  static Result<std::unique_ptr<Reader>> connect(const std::string& cluster_file,
                                                 const std::string& dataset,
                                                 const ReaderClass& kind, const Fleet& fleet);

  // Starts at once, and stops at the scenario's end.
  SimulatedReader(std::unique_ptr<Reader> reader, const ReaderClass& kind, Dice dice,
                  ReadContext context, Lags& lags);
  ~SimulatedReader();

  // Whether every read has been made and has ended.
  bool done() const;

  // It may yet submit answers about instants from here on.
  Elapsed oldest_wanted() const;

 private:
  struct Read {
    Answer wanted;
    Elapsed due{};
    bool to_recheck = false;
    std::optional<unsigned> replica;
    std::shared_ptr<const Answer> earlier;
  };

  void run(const std::stop_token& stop);
  void ask(const std::stop_token& stop);
  void subscribe(const std::stop_token& stop);
  ReadOptions options_for(const Selection& sensors) const;
  Read draw(Elapsed due);
  Selection draw_sensors();
  void open(const Read& read);
  void close(const Read& read);
  bool send_next_recheck(Elapsed by);
  void send(Read read);
  void on_picture(const Read& read, Result<Picture> picture);
  void on_result(const Read& read, Result<Answer> answer, std::optional<Instant> gathered);

  const ReaderClass& kind_;
  Dice dice_;
  ReadContext context_;
  Lags& lags_;
  Selection matching_;
  Zipf popularity_;

  std::atomic<Elapsed> next_due_{};  // `forever` after the last read.
  mutable std::mutex mutex_;
  std::multiset<Elapsed> unfinished_;  // The instant of each read that is queued or in flight.
  std::deque<Read> rechecks_;
  std::unique_ptr<Reader> reader_;
  std::jthread thread_;
};

}  // namespace freezeframe::bench
