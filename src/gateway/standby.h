// One group of a pair, while the other gateway writes it and until this one has caught up after
// taking over. It keeps what it hears until the frontier shows that the other has dealt with it.
#pragma once

#include "gateway/backlog.h"
#include "gateway/blind_spots.h"
#include "gateway/judge.h"
#include "gateway/recent.h"
#include "gateway/tenure.h"

namespace freezeframe::gateway {

class Standby {
 public:
  Standby(Context& context, GroupId group, Judge::Parts parts, Judge& judge, const Tenure& tenure);

  // A gateway that has just taken sensors on may lack their records with base times up to this.
  Instant hears_from() const;
  void on_adopted(std::uint32_t index);

  // ---- While the other writes ----

  // From now until all are judged, records are given to `keep`. False if that was so already.
  bool begin();
  bool keeping() const { return keeping_; }
  void keep(std::uint32_t index, const Offer& offer, std::uint32_t flags, Instant base) {
    backlog_.add(offer, flags, base, sensors_.lane(index).layout);
  }
  void keep(std::uint32_t index, Frame frame) { backlog_.add(frame, sensors_.lane(index).layout); }

  // For how long the other has to be silent.
  Duration patience() const;

  void ask_frontier();
  void on_frontier(const Frontier& answer);

  // The frontier says nothing of a sensor that has only been here since then.
  void doubt_frontier_after(Instant instant);

  // Whether none of the sensors here can have been moved away, unnoticed, at or before `instant`.
  bool knows_moves_through(Instant instant) const;

  // ---- Taking over ----

  void on_opened(Instant floor);
  void on_closed();

  // Seeing what was saved just beneath the floor spares a look-up for each record.
  Instant recall_after() const;

  // What the other is seen to have saved. It is kept until this has caught up.
  Recent& recent() { return recent_; }

  // The sensor's tail is loaded, and its records are in `recent`.
  void on_loaded(std::uint32_t index);
  void end_loading();

  // Judges some of what was kept, if its sensors are loaded. True if there is more for next turn.
  bool catch_up();

  // Moves all that was kept to the sensors' own queues, or judges it.
  void spill();

  // The same, and keeps no more.
  void end();

  const Backlog& backlog() const { return backlog_; }

 private:
  Instant hears_from(Uptime ready_at) const;
  std::optional<Instant> start_of_gap() const;
  bool is_others_turn() const { return context_.now.steady < next_turn_at_; }
  bool should_answer_for_blind_spots() const;
  Instant least_base() const;
  Uptime first_offered() const;
  void note_lead(Instant frontier);
  void trim();
  bool has_passed_arrival(Uptime offered_by, Duration margin) const;
  bool has_passed_base(Instant base) const;
  bool is_beneath_floor(std::uint32_t flags, Instant base) const;
  void replay_front(bool trimming);
  void replay(Frame frame, Instant base, const Backlog::Parcel& parcel);
  void replay(const Offer& kept, Instant base, const Backlog::Parcel& parcel);

  Context& context_;
  const GroupId group_;
  Sensors& sensors_;
  Queues& queues_;
  Claims& claims_;
  Drafts& drafts_;
  Judge& judge_;
  const Tenure& tenure_;
  Backlog backlog_;
  BlindSpots blind_spots_;
  bool keeping_ = false;
  bool sole_witness_ = false;  // It keeps records that no writer has heard.
  std::optional<Uptime> ready_at_;
  StreamId own_stream_{};  // Its latest, but the one before while that is being opened.
  Duration turn_{};        // Once taken over, it leaves the other alone for this long.
  Uptime next_turn_at_ = long_ago;
  Instant frontier_ = beginning_of_time;  // But no further than a move that is yet to be followed.
  std::size_t frontier_asks_ = 0;
  Duration writer_lead_{};  // The most that the frontier has lately been ahead of this clock.
  Uptime lead_seen_at_ = long_ago;
  Instant floor_ = beginning_of_time;
  Recent recent_;
  std::vector<Offer> offers_;  // Of the run that is being replayed.
};

}  // namespace freezeframe::gateway
