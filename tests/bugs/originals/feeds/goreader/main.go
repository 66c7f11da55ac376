package main
import ("context";"crypto/sha256";"encoding/json";"errors";"fmt";"os"
 swell "swell")
func main(){
 c,err:=swell.Open(os.Args[1],os.Args[2],""); if err!=nil{panic(err)}
 out:=json.NewEncoder(os.Stdout)
 err=c.Blocks(context.Background(),swell.FeedRequest{After:os.Args[3],Follow:true},func(it swell.FeedItem)error{
  return out.Encode(struct{swell.FeedItem; Sha string `json:"sha"`}{it,fmt.Sprintf("%x",sha256.Sum256(it.Bytes))})})
 var r *swell.Refusal
 word:=fmt.Sprint(err); if errors.As(err,&r){word=r.Word}
 out.Encode(map[string]string{"type":"error","error":word})
}
