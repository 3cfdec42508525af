// The reads that are in progress. A client that has gone frees its place.
#pragma once

#include <list>

#include "client/abandonment.h"
#include "web/allowance.h"
#include "web/http.h"

namespace freezeframe::web {

// Runs `read` on this thread, with a share of `places`. If there is none, the reads whose clients
// have gone are abandoned first. Until then they go on, since a client that has only closed its own
// half of the connection looks the same.
class ReadTurns {
 public:
  Result<> run(Allowance& places, const Response& response, const std::function<Result<>()>& read);

 private:
  struct Turn {
    const Response& response;
    Abandonment& abandonment;
    Allowance::Share place;
  };

  Result<std::list<Turn>::iterator> begin(Allowance& places, const Response& response,
                                          Abandonment& abandonment);

  std::mutex mutex_;
  std::list<Turn> turns_;
};

}  // namespace freezeframe::web
