// What a group's replicas tell each other through the tier, and what the directory tells them.
// These are stored as they are. docs/tier.md has the rules, O1 to O9.
#pragma once

#include <set>

#include "tier/need.h"
#include "wire/epoch.h"

namespace freezeframe::tier {

// An instant to which a whole dataset can be restored.
struct Cut {
  struct Part {
    GroupId group{};
    Piece snapshot;
    std::optional<Term> recovery;  // The snapshot's.
  };

  Instant at = beginning_of_time;
  std::vector<Part> parts;
  std::vector<Piece>
      catalogue;  // Lists of the directory's entries, with only this dataset's edits.
  std::optional<Duration> retention;  // As those entries have it.
  std::vector<Hold> holds;
  Duration rollups_last{};
  std::vector<Hold> rollup_holds;
};

// The directory's chain for one branch of a dataset.
struct Cuts {
  // The last cut before an operator dropped or shortened something.
  struct Earlier {
    std::uint32_t number = 0;
    Cut cut;
    Duration until{};    // Of `count`.
    Instant kept_since;  // By the directory's clock. It is only shown.
  };

  std::string name;
  std::optional<Cut> latest;  // Empty once the dataset is dropped.
  std::vector<Earlier> earlier;
  std::uint32_t numbered = 0;
  Duration count{};                  // Monotonic time that the directory has seen pass.
  std::optional<Duration> purge_at;  // Set once the dataset is dropped.
  std::vector<Piece> catalogue;      // The newest, even if no cut has it. A salvage needs that.
  Duration lateness{};  // The longest. With no fault, a cut may trail a group by so much.
  Term recovery;        // O7. The term of the directory's latest forced one.
  std::optional<Instant> first_at;  // Of its first cut. Release 0.7.0 leaves it out.
  std::vector<Life> follows;        // As in its DatasetEntries. Likewise.
};

// O1. Tells one write of a file's object from any other under the same key. It follows the file's
// bytes. An object with none, such as a node's file that an operator has put there, has zero.
enum class WriteId : std::uint64_t {};

struct Manifest {
  // O3. What a replica has not yet let go, by E1 to E5.
  struct Claim {
    NodeId node{};
    std::string host;
    Need need;
  };

  // O1. That node has written the object, or has read all of it. Another must read it back.
  struct Upload {
    FileRef file;
    NodeId node{};
    std::string host;
    std::vector<Hold> spans;  // For an index: the files beneath it of these spans have receipts.
    WriteId write{};
  };

  // It can restore the group to any instant from `base` to `through`.
  struct Snapshot {
    Piece head;  // A SnapshotHead.
    std::vector<Piece> log;
    Instant base;
    Instant through;
    Need need;
    std::vector<FileRef> awaited;  // It is of no use until these have receipts.
    // A catalogue must have got this far to go with it.
    std::uint64_t settings_version = 0;
    std::uint64_t labels_version = 0;
    std::uint64_t sensors = 0;
    std::uint64_t log_bytes = 0;
    std::optional<Term> recovery;  // Release 0.7.0 leaves it out.
  };

  // O5. A restored dataset reads these files.
  struct Pin {
    std::uint64_t id = 0;
    std::vector<Hold> spans;
    std::vector<FileRef> late_files;
    std::optional<Piece> snapshot;  // Until the restored group runs.
    std::vector<Hold> rollups;
    std::string copy_at;  // A copy of a replica's disk made it under release 0.8.0, in this place.

    static Pin of(std::uint64_t id, const storage::Base& base);  // Of all its files.
    Need need() const;
    void narrow_to(const Need& kept);
  };

  std::vector<Claim> claims;
  std::vector<Upload> uploads;
  std::vector<Snapshot> snapshots;  // By `through`.
  std::vector<Pin> pins;
  // Anything else may be deleted.
  Need kept = Need::everything();
  Term term;                        // The latest whose replicas have been heard.
  Instant cut = beginning_of_time;  // The latest that a replica has seen.
  // No piece from before this is newly listed, so any that is not listed may be deleted.
  Instant closed_before = beginning_of_time;
  // O5. This group's own pin at its source. Those files may be nowhere else in the tier.
  std::optional<Pin> borrowed;
  Term recovery;  // O7. The term of the latest forced one that a replica has shown.
  Need returned;  // O8. The part of `kept` that was once let go.
  // O9. The latest base of a whole snapshot in the branches before this one.
  Instant inherited_base = beginning_of_time;

  const Claim* claim_of(NodeId node) const;
  bool has_claims_of(const Nodes& replicas) const;
  const Snapshot* find(const Piece& head) const;
  bool awaits_reading(FileName file) const;
  std::set<Piece> pieces() const;
  Need pinned() const;
  // Every file that was made by then has had a receipt.
  Instant whole_base() const;
  // Only here does a receipt show that no deletion is on its way.
  Need always_kept() const;

  // Whether a forced recovery has given up the history that followed that one.
  bool is_past(const std::optional<Term>& other) const { return other && *other < recovery; }

  void put(Claim claim);
  void take_back(const Need& need);
  // Lets go of what nobody needs, if all the replicas of this term have said what they do.
  void narrow(const Nodes& replicas, Term latest);
  // Returns false if something that it needs may have been deleted.
  bool add(const Snapshot& snapshot);
  // Drops the snapshots that no cut has, or is likely to take.
  void follow(const Cuts& cuts, GroupId group);
  // The dataset was dropped, and its grace is over.
  void keep_only_pins();
};

// O1. The reader has found that write of the object sound.
struct Receipt {
  Manifest::Upload upload;
  NodeId reader{};
  std::string host;
};

}  // namespace freezeframe::tier
